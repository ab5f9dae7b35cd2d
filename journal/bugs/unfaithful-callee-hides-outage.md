# unfaithful-callee-hides-outage

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: A hard callee without an autoscaler was launched during the recording: one host first, and 23 two minutes later. The change gives its caller 4 replicas instead of 12, or 4 times the CPU.
- Got: All 50 pass with evidence `modelled`. Only the note `control_saturated` appears, which needs no approval.
- Cause: The callee is replayed with one host (internal/model/infer.go:24), so 90% of the caller's requests fail in the control without faults. Fidelity ignores errors (internal/rehearsal/verdict/fidelity.go:74), and counts only for changed services (internal/rehearsal/verdict/unverified.go:168).
- Fix: Runs start with each service's latest hosts (model/initialhosts.go). A saturated control without faults, and an unfaithful callee that gets more calls, make the change unverified.
- Test: TestHarmIsJudgedOnTheLatestHostCount, TestAnUnfaithfulReplayMakesEveryEffectiveKeyUnverified.
