# reverted-first-timeout-counts-as-stated

- Found by an independent tester (a model), in the fix of cut-of-pushed-first-timeout-passes.
- Trigger: A service's first `request_timeout` is pushed, exported to `fleet.yaml`, and reverted.
- Got: twin's default of 1 s counts as a pushed value, and the next export states it. A timeout below the callee's latency then passes as a raise.
- Cause: A rollout stored the default as its old value, and the revert committed that.
- Fix: A rollout of `request_timeout` or `concurrency` has no old value if that was assumed. Its revert removes the key.
- Incomplete attempt: Doubting every default timeout that `fleet.yaml` does not state missed the next export, and `concurrency`. That rule stays, for the rollouts of earlier releases.
- Tests: TestTheRevertOfAnExportedValueLeavesItsKeyUnstated, TestADefaultTimeoutOfUnknownOriginMattersOnlyForSlowCalls.
