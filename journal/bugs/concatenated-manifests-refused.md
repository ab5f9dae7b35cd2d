# Concatenated manifests are refused

Open. `twin change diff` exits with 2 for two results of `cat`:

- JSON objects that follow each other without `---`: "did not find expected <document start>".
- A later YAML document that starts with a byte order mark: "document 2 lacks apiVersion or kind", because the parser keeps the mark in the first name.

No wrong change results. Compare the two directories instead. A fix belongs in `parseTrees`, and has not been tried.

Test: `TestConcatenatedFilesAreRead` in internal/fleet/manifest.
