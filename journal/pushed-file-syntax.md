# The syntax of pushed files

Agents refused YAML with the escape `\/`, and JSON with comments.

**YAML.** `go.yaml.in/yaml/v4` reads all escapes of YAML 1.2. The same write was applied with both versions to 4,917 YAML and JSON files of the Go module cache, and 31 results differed.
PyYAML read other values in three of those, all edge cases of the YAML test suite that version 3 misreads. The switch needed three corrections:

- Version 4 folds lines at 80 columns by default, which could split a template.
- It takes a scalar without a tag for a string, so nodes that come from JSON need their tags resolved.
- It moves a comment between `---` and a blank line behind the first entry. The marker is now removed before parsing; the encoder never wrote it.

It is also stricter: `\'` in double quotes and a comment without a preceding space are errors, as the specification says.

**JSON.** `github.com/tailscale/hujson` parses comments and trailing commas. Patching its syntax tree would keep all white space, but needs a second implementation of removal, order and restoration.
Instead its comments become comments of the YAML tree. A first version also stored a replaced value's spelling as YAML, which lost the comments at the end of a list; it is now stored as JSON.
