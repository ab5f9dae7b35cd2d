# Stage rehearsals leave out the `platform.*` values of an aborted rollout

- Found by a model that reviewed the fix of `platform-key-missing-from-stage-rehearsals`, with a test on real processes.
- Trigger: no fault. A rollout of `platform.reimage_time: 2h` is aborted on all hosts. A rollout of `repair.restarts_before_reimage: 0` follows, which fails with that value.
- Got: its stage passes and starts on all hosts.
- Cause: the platform's layer has no hosts, so the ledger removes it on an abort. The services' layers stay.
- Fix: a mix takes the platform's values from the layers of the services whose hosts have them.
- Test: TestStageIsBlockedByItsCombinationWithAnUncommittedPlatformValue.
