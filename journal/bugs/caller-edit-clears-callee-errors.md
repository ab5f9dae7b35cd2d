# caller-edit-clears-callee-errors

- Found by: a tester of verdicts (a model).
- Symptom: An edit of api that fails `callee-errors` passed beside a harmless edit of its caller.
- Cause: The faults followed from all changed services. api then had errors in both runs, which hid those of the edit.
- Fix: A change must also pass under the faults of each of its parts.
- Test: `TestAnEditOfACallerDoesNotClearTheFaultsOfAPart`, `TestExplainAndReplayHaveTheFaultsOfTheFailedPart`, `TestAHarmfulChangeStaysBlockedBesideOtherEdits`.
- Cost: About 0.8 core-seconds for each part on 4,000 hosts; see [the journal entry](../parts-and-references.md).
