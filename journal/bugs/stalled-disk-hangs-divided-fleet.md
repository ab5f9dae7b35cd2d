# stalled-disk-hangs-divided-fleet

- Found by: a tester of execution (a model).
- Symptom: With the file I/O of one of 12 workers blocked, no rehearsal of a divided fleet got a verdict, and `twin status` showed nothing.
- Cause: The worker's heartbeats kept its links alive, while its shard held the group's exclusive slots.
- Fix: Package `diskwatch` counts the file operations for which runs wait. If one lasts 5 s, the worker ends its links to all peers, also as a coordinator, and tells the leader, which treats it as silent.
- Rejected: A probe with `fsync`, which adds writes, and passes while a read blocks. Excluding a member that uses no CPU, which a member that waits for another does too.
- Tests: `TestWorkerLeavesItsPeersWhileAFileOperationBlocks`, `TestRunsContinueWithoutASuspendedNode`, `TestWorkerWithAStalledDiskIsReplacedAndNamed`. The case has its verdicts after 7 s.
- Cost: two atomic additions for each read of 16 KiB. A disk that needs 5 s for one operation costs its worker's divided run an attempt.
