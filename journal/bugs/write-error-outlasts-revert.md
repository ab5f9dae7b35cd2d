# write-error-outlasts-revert

- Found by: an independent tester (a model).
- Symptom: `twin status` kept the write error of a host after the rollout had been reverted.
- Cause: an agent repeats that error until another write succeeds.
- Fix: the ledger drops it once the host reports all desired values.
- Test: `TestWriteErrorEndsOnceTheHostHasNothingToWrite`.
- Later: the redesign of the push core removed that rule and its test. The error now [ends with its cause](write-error-outlasts-its-cause.md), or with the host's next write.
  So `twin status` again listed a host whose scalar was in the way of a reverted member. That blocked no start and no other write.
- Considered, not built: clearing the error in the agent once it has no permit. `Host.Failed` lasts only as long as the error, so that could bring back [a starved revert](unwritable-hosts-starve-revert.md).
  Omitting it from the status of a host with nothing to write would also hide a read-only file, which fails the next rollout.
- Fix again: `DescribeHostError` omits only an error about a scalar parent, and only while the host lacks nothing and no rollout locks a key of its failed writes.
- Test: `TestWriteErrorEndsWithTheRevertOfItsRollout` of `test/pushsim`.
