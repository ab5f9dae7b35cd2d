# scale-down-of-last-stage-reverses-rollout

- Found by: a developer (a model), in `test/stagesim` on the real traces. It is the cost of [last-stage-passes-without-evidence](last-stage-passes-without-evidence.md)
  and [last-stage-ignores-lost-hosts](last-stage-ignores-lost-hosts.md).
- Got: 36 of 3,000 harmless rollouts to one service were reversed, against 16 at a6dcb8e (seeds from 11000000). So are 19 of 1,000 to the whole fleet, against 6;
  15 of them for `lost_hosts` (seeds from 4000000).
- Cause: An autoscaler removes the last stage's only host, or half of a service when no comparison group is left.
- Partial fix: Healthy new hosts of the same service get one repeated stage. That leaves 23 of the 3,000, and does not help fleet-wide rollouts.
- Failed attempt: Hosts that had left the recording were not expected to answer, which left 19. It was undone: a recording can omit a hung host too, and its
  rollout would then complete without evidence.
- Second partial fix: An agent announces its shutdown. A host is not lost if it shut down healthy, a later recording lacks it, and no host replaced it.
  That leaves 17 of the 3,000. Of 5,000 unused seeds from 21000000 it leaves 32 instead of 40, as at a6dcb8e, and misses no more hangs or doubled CPU.
- Failed attempt: A third bake to wait for that recording saved none of 4,000 rollouts, and was not kept.
- Remainder: A scale-down that no recording shows by the end of the second bake. It cannot be told from stopped agents, whose hosts run the value unobserved.
  Nor can one that a scale-up follows be told from evictions. 12 of the 1,000 fleet-wide rollouts are still reversed.
- Tests: `TestLossesInTheLastStageReverseUnlessAScaleDownCausedThem`, `TestRolloutCompletesAfterAScaleDownOfItsLastStage`, `TestLostLastStageIsRepeatedOnlyOnHealthyNewHosts`,
  `TestScaleDownOfTheLastStageReversesNothing` and `TestDesiredSizeExplainsAShutdownFromBeforeARestartOfTheServer`.
- Fix with more input: With `signals.desired_hosts`, a shutdown that the autoscaler requested needs no recording, and new hosts may follow. See [stage-evidence](../stage-evidence.md).
  Without that query the remainder is a limit. Waiting for the next recording was rejected: more [evictions](last-evictions-equal-scale-down.md) would then pass.
