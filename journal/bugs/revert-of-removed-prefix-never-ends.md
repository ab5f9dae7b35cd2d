# revert-of-removed-prefix-never-ends

- Found by: the [search of YAML files](../file-outline.md), seed 701.
- Symptom: `level.org` was pushed beside dotted names, and then removed with them. The revert of the removal wrote and removed the key for ever.
- Cause: The value hid the names from the ledger. When the agent restored them they were drift, which displaced the value in the next write.
- Fix: The removal of a value with names beside it also manages their mapping, and a dotted name displaces no value that it lies beside.
- Test: `TestFileHistoriesThatFailedOnce` of `test/pushsim`. Cost: none.
