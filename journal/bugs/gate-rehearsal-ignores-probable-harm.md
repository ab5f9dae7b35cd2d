# gate-rehearsal-ignores-probable-harm

- Found by an independent tester (a model), in the fix of chance-blocks-harmless-change.
- Got: A revert starts, although the same edit as a change needs an approval for probable harm. Before that fix it was refused.
- Cause: Only the start of a rollout reads unverified keys.
- Fix: The mix of a revert, or of a rollout without an approval, is marked, and probable harm fails on it. Any approval of a rollout covers such harm in its stages.
- Test: TestProbableHarmFailsWhereNobodyCanApproveIt.
