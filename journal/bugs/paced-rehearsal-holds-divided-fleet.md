# paced-rehearsal-holds-divided-fleet

- Found by: a tester of execution (a model), as a lead.
- Symptom: On a divided fleet with two recordings, a paced rehearsal did not end beside others. With one recording, an urgent rehearsal waited for each whole paced run: six minutes at 60x.
- Cause: A paced run held its group, which executes one run at a time, while it slept. Its recording therefore had the last turn, and each other turn started the run again.
- Fix: On a divided fleet the runs are unpaced, and take their turn by priority. The worker then withholds the verdict until the pace has elapsed, without the group or the snapshot.
- Test: `TestPacedTaskOfADividedFleetDoesNotOccupyItsGroup`, `TestPacedRehearsalOfADividedFleetEndsBesideAnotherRecordingAndDelaysNone`.
- Cost: the reported progress first follows the unpaced runs, and then the pace. `TaskProgress` has a further field.
