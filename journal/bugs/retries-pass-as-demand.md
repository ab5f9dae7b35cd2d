# retries-pass-as-demand (partly fixed)

- Found by: a reader of the manual's limits (K57).
- Symptom: A version saturates a service, its callers retry, and the outcome is `no_harm`.
- Cause: On a busy service every request counted as demand, and a demand above the baseline's peak excuses errors and CPU.
- Fix: The callers' own request rates bound the demand. If they send at least 95% of it and are within their baseline's peak, the requests that the service itself has failed are left out.
- Wrong guess: Leaving out all failed requests would blame the service for the retries of its callee's errors.
- Second fix: An entry point has no recorded caller. Its 300 requests a second with 60 successes are the same numbers after a surge that collapses it, and after a regression that its clients retry. Only the onset differs.
  So the failed requests are left out while the service has served fewer than its baseline's peak ever since the completion, unless it was overloaded before the start, or a caller has a surge. A surge that collapses it during its rollout is now harm.
- Open: a collapse that begins later, or whose first ten minutes no recording has.
  Counting only the callers' successful requests was rejected: a real surge that collapses the callee would then be harm.
- Third fix: Harm also names the earlier rollouts that the baseline lacks, any of which may be its cause (`TestHarmAlsoNamesThePredecessorsThatTheBaselineLacks`).
- Rejected without a prototype: Giving those the last one's outcome would end `pending`, but call a harmful version `no_harm` once the next has fixed it.
  Comparing callers would blame every callee's rollout of the last day for a caller's own errors.
- Tests: `TestRetriesOfStableCallersAreNoDemand`, `TestRetriesOfOutsideClientsSinceTheRolloutAreNoDemand`, and the expected failure `TestRetriesOfOutsideClientsAreNoDemand`, of `internal/push/outcome`.
- Cost: one index of the calls for each loaded recording.
