# zones-share-lock-of-key (open)

- Found by: a reader of the manual's limits (K92).
- Symptom: While one zone rolls out a key, the start of that key in another zone is refused, or waits with `--queue`.
- Cause: A lock is a path of a service. A completion and a revert copy that path in all zones, from the rollout's own copy of the config.
- No fix was built. Locks by zone need those copies, the captures and the checks of reverts by zone too, and a rule for a host that changes its zone.
- Expected failure: `TestTwoZonesRollOutOneKeyAtOnce` of `test/pushsim`.
