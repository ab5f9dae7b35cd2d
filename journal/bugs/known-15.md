# known-15

Found by a developer (a model), in the documents and the code.

- **An agent's restart removes its CPU check. Fixed:** the samples are on disk. Test: `TestPastCPUOutlastsARestartAndALeaderOutage`.
- **A service without series has no error check. Fixed** in [service-without-series-has-no-error-check](service-without-series-has-no-error-check.md). First attempt: count no such host as evidence. Then no rollout to a service that exports no
  requests, such as a batch job, completes, however harmless. A fix needs a list of those services in the policy.
- **Callers without agents are not watched. Fixed:** [caller-without-agents-is-not-watched](caller-without-agents-is-not-watched.md).
- **A catch-up whose snapshot was deleted has no envelope and no callers. Fixed:** the limits come from the newest recording with the ledger's old
  values on top, also for rollouts of earlier releases. A first attempt without those values gave `set: {cpu_cost: 2}` a limit of 1.2 instead of 2.4.
  Tests: `TestCatchUpHasItsRehearsedLimitAfterAPrune`, `TestCatchUpKeepsItsEnvelopeAfterItsSnapshotIsDeleted`.
