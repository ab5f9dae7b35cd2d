# recovered-host-stays-failed

- Found by: a developer (a model), when a new key shifted the random runs of `TestEvaluatingEveryLaneChangesNothing`.
- Got: After a false health alarm, 25 of 70 healthy hosts stayed failed and kept asking for a reimage. A run that probed in every tick had none.
- Cause: Repair may act on a host in the tick of its recovery, which marks it as failed again. Nothing scheduled its next probe.
- Fix: That action schedules a probe, so the host withdraws a request that has not been granted.
- Test: `TestHostThatRecoversDuringRepairIsProbedAgain`.
