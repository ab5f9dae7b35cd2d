# zone-edit-escapes-approval

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: `multiply: {memory_limit: 0.6}` in two zones of a service without memory telemetry, and `startup_time: 10s` (a larger relative difference) in the third.
- Got: All 50 pass with evidence `modelled`.
- Cause: An Effect keeps only the zone with the largest difference (internal/rehearsal/scenario/effects.go:91), and every reason for `unverified` is computed from that one edit (internal/rehearsal/verdict/analysis.go:67).
- Fix: The analysis reads every group of target hosts with its simulated configs (model/targets.go).
- Test: TestAnUntestedOrHarmfulEditIsNoPlainPass.
