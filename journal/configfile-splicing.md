# Splicing bytes into config files

`configfile` parses a file, edits the tree, encodes all of it, and repairs what the encoder would damage. The alternative replaces only the bytes of the edited
entries, and parses the result to verify it. It would keep indentation and blank lines. I compared both by reading the code, built no prototype, and kept the tree.

| Part | With splicing |
|---|---|
| The repairs of the encoder: `yaml.go`, `flow.go`, `comments.go` and `jsoncomments.go`, 366 lines | Deleted only if no edit needs the encoder |
| The end of a value | New. The parser gives a node only its start. Block scalars, multi-line plain and quoted scalars, flow collections, CRLF and UTF-16 each need a scanner. |
| The indentation, commas and comments of a new or removed entry | New, once for block YAML, once for flow YAML and once for JSON |
| An edit through an alias or a merge key, and the removal of an anchor | It copies nodes from elsewhere in the file, so it still encodes a tree with its comments. |
| The originals in agents' data directories | Those of 0.4.0 are entries with the names of their successors, not byte ranges. Their restoration and its encoder must stay. |
| Dotted names, order, templates and the atomic replacement | Unchanged |

So splicing would add a second writer and delete little. It would not be safer either: the YAML output is already parsed and compared before each write.
It becomes worthwhile if users need their white space kept, or once the parser reports where nodes end.
