# reverted-first-concurrency-counts-as-stated

- Found by an independent tester (a model). A regression of the fix of stated-one-second-timeout-counts-as-assumed.
- Trigger: A service's first `concurrency` is pushed, exported and reverted. A change then lowers the key.
- Got: It passes without an approval.
- Cause: The revert committed twin's default as a pushed value, and a cut from that value no longer counted as a guess.
- Fix: That of reverted-first-timeout-counts-as-stated.
- Test: TestTheRevertOfAnExportedValueLeavesItsKeyUnstated.
