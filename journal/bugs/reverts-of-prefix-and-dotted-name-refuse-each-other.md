# reverts-of-prefix-and-dotted-name-refuse-each-other

- Found by: the [search of YAML files](../file-outline.md), seed 316.
- Symptom: After a push of `level.org` and the removal of the last dotted name beside it, each revert was refused until the other had run.
- Cause: Without that name, the value no longer looked flat, so the name's return would have displaced it.
- Fix: `Config.CopyPaths` also reads the spelling of the copied names.
- Test: `TestFileHistoriesThatFailedOnce` of `test/pushsim`. Cost: none.
