# superseding-fix-is-stuck-by-measured-cost

- Found by an independent tester (a model), in an unreleased fix.
- Symptom: The fix of a costly version started with `--supersede`, and failed its first stage's rehearsal, also with an approval.
- Cause: The stage had the measured cost of the rollout that it replaced. Its start did not, so it had nothing to approve.
- Fix: A stage omits the cost of an aborted rollout whose opaque keys it replaces.
- Other starts once saw an aborted rollout's cost only from the next recording or commit (K14). They now have it from the abort on.
- Test: TestAStageLacksTheCostOfTheAbortedRolloutThatItReplaces.
