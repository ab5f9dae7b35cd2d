# revert-nests-pushed-dotted-name

- Found by: a tester of recovery (a model).
- Symptom: After a push of `log.org.example`, the revert of `unset: [log]` wrote `org: {example: …}` instead of `"org.example"`. 0.4.0 was right.
- Cause: The text of a single leaf has no names, so a pushed leaf had no `DottedNames`.
- Fix: `Config.CopyPaths` keeps the names of the leaf that it replaces, and the capture of a mapping gives its managed members the hosts' names.
- Test: `TestRevertOfAMappingsRemovalKeepsTheDottedNameOfAPushedMember` of `test/pushsim`.
- Cost: None.
