# console-collapses-spaces

- Found by: an independent tester (a model).
- Symptom: Two adjacent spaces in a value were shown as one.
- Cause: HTML collapses white space.
- Fix: Pages preserve it.
- Test: `TestRolloutPageKeepsSpacesAndWarnsOfLaterHalts` (browser).
