# known-15

Found by a developer (a model), in the documents and the code.

- **An agent's restart removes its CPU check. Fixed:** the samples are on disk. Test: `TestPastCPUOutlastsARestartAndALeaderOutage`.
- **A service without series has no error check. Open.** Attempt: count no such host as evidence. Then no rollout to a service that exports no
  requests, such as a batch job, completes, however harmless. A fix needs a list of those services in the policy.
  Expected failure: `TestServiceWithoutSeriesGivesNoEvidence`.
- **Callers without agents are not watched. Fixed:** [caller-without-agents-is-not-watched](caller-without-agents-is-not-watched.md).
- **A catch-up whose snapshot was deleted has no envelope and no callers. Open.** It takes `snapshot delete` or `prune --ended-rollouts`. Attempt:
  compute the limits from a newer recording. That already has the value, so `set: {cpu_cost: 2}` got a limit of 1.2 instead of 2.4, which would stop
  a rehearsed change. Storing the limits at the start changes a ledger command, and helps no earlier rollout.
  Expected failure: `TestCatchUpKeepsItsEnvelopeAfterItsSnapshotIsDeleted`.
