# unset-section-escapes-approval

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: `unset: [pusher]` on a service with `pusher.max_error_rate: 0.001`, which returns to 0.02.
- Got: All 50 pass with evidence `bounded`. `edits` shows neither the member nor its values.
- Cause: The resolver removes a key's members, but listModelledEdits looks only at the named key: internal/rehearsal/verdict/unverified.go:31.
- Fix: The analysis reads every group of target hosts with its simulated configs (model/targets.go). An edit of a mapping counts as one of its members.
- Test: TestAnUntestedOrHarmfulEditIsNoPlainPass.
