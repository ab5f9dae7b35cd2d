# recording-assumes-replaced-aborted-value

- Found as a lead by an independent tester (a model). It is the remainder of recording-assumes-undone-aborted-cost.md.
- Symptom: An aborted value was undone by hand, and a later rollout replaced the key. Recordings counted as reflecting the aborted value until that completion.
- Cause: Only drift ended the value, and the later rollout ended the drift.
- Fix: The time of the edit, which the host's record keeps, ends it. Undoing an edit by hand clears that time.
- Limit: The record has only the last edit of a key.
- Tests: `TestRecordingReflectsASupersededValueOnlyUntilItsEdit`, `TestTimeOfAnEditOutlastsARolloutButNoCorrection`
- Since the push core, a host's timeline keeps every edit, and the limit does not reproduce: `TestRecordingReflectsAnAbortedValueUntilTheFirstOfTwoEdits` of `internal/push/mix`.
