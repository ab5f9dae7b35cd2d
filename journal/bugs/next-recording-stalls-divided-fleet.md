# next-recording-stalls-divided-fleet

- Found by: a tester of execution (a model).
- Symptom: Four rehearsals on two recordings of a divided fleet had no verdict after 130 s. Eight workers loaded a snapshot 371 times.
- Cause: The tasks and the preload of both recordings evicted each other's. Waiting tasks kept their evicted copies, until the memory limit aborted shards.
- Fix: The scheduler gives the workers that divide a fleet one recording at a time (`updateTurn`). A worker reuses an evicted snapshot that a task still references.
- Rejected: Draining the previous recording before a turn. A verdict may take minutes, for which an urgent rehearsal would wait. The leader keeps the results of finished pairs, so canceling loses only the runs in progress.
- Tests: `TestRecordingsOfADividedFleetTakeTurnsByWholeRehearsals`, `TestUrgentRehearsalTakesTheTurnOfAnotherRecording`, `TestStarvedRehearsalGetsATurnOfItsRecording`,
  `TestEvictedSnapshotIsNotDecodedAgainWhileATaskUsesIt`. The case has all 48 verdicts after 15 s.
- Cost: the next recording of a divided fleet is warmed only while no rehearsal runs, and all groups serve the same recording.
