# regrouped-edits-change-verdict

- Found by: a tester of verdicts (a model).
- Symptom: Two files with one digest had different verdicts, which raised a determinism alarm.
- Cause: `omitLiveControllerKeys` read the edits as the file grouped them.
- Fix: It reads `Change.MergeEdits`.
- Test: `TestTheGroupingOfACostAndATargetDoesNotAlterAVerdict`, `TestRegroupedEditsHaveEqualVerdicts`.
- Cost: None.
