# earlier-push-disables-fidelity

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: db's replay has 24 hosts where the recording has 6 at 80% CPU. A rollout of an inert key to db completes. Then `cpu_cost` times 1.4 is rehearsed.
- Got: Evidence `modelled`; "The gate is open".
- Cause: The check is skipped after any push to the service since the recording began, even one with no modelled effect: internal/rehearsal/verdict/unverified.go:168. The documents state no such exception.
- Fix: The exemption is deleted. By itself, that made 30% of the accuracy benchmark's common-sense changes need an approval, among them most reverts. So a service that deviates after a push is replayed with its recorded config (verdict/recordedconfig.go), which leaves 4%.
- Test: TestAnUnfaithfulReplayMakesEveryEffectiveKeyUnverified, TestADeviationThatAPushExplainsNeedsNoApproval.
