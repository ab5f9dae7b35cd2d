# revert-writes-yaml-comment-into-json

- Found by: a tester of config files.
- Symptom: After a service had moved from a YAML file to a JSON file, a revert wrote the quoted words of an old YAML comment as bare text, so no host's file parsed.
- Cause: The tree holds a JSON comment as a quoted text in a YAML comment, and an original of one format was restored into the other.
- Fix: Such an original loses its comments.
- Test: `TestRevertWritesNoCommentOfAnotherFormat` of `internal/push/configfile`. Cost: none.
