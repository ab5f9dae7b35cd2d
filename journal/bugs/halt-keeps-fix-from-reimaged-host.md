# halt-keeps-fix-from-reimaged-host

- Found by: a developer (a model).
- Symptom: the fix of a halted rollout skips a reimaged host that also lacks later values. If enough such hosts are down, they use up `max_service_percent`, and the fix waits.
- Cause: since stage-lists-host-that-is-behind.md a host gets values only in the order of their rehearsals, and the later ones need their own catch-up stages.
- Fix: open. halt-of-older-rollout-deadlocks-fix.md covers only new hosts: for a known host, one write would escape the later rollouts' budgets. `twin rollout show` says to revert or resume the halted rollout.
- Test: `TestFixOfAHaltedRolloutReachesAReimagedHost`, an expected failure.
