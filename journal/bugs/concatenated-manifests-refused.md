# Concatenated manifests are refused

Fixed. `twin change diff` exited with 2 for JSON objects that follow each other without `---`, and for a later document that starts with a byte order mark.
`parseTrees` now reads a stream of JSON objects, as kubectl does, and drops a mark at the start of a line.

Test: `TestConcatenatedFilesAreRead` in internal/fleet/manifest.
