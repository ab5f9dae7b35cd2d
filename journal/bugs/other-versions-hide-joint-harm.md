# other-versions-hide-joint-harm

- Found by: a tester of verdicts (a model).
- Symptom: A callee's `cpu_cost` with its caller's `call_factor` failed `changed-load-ramp`, and passed beside a release of five other services.
- Cause: No part had both edits, and each passed alone.
- Fix: All services with modelled edits are a part. So is each of up to 64 of them with the callers that add calls to it.
- Test: `TestOtherEditsDoNotHideTheJointHarmOfACallerAndItsCallee`.
- Cost: One more part for a change of several modelled and some opaque edits, and up to one per service if it adds calls. Not measured.
- Limit: Not every subset is a part. Two opaque values have none beside further opaque values, nor have two modelled edits that add no calls beside further modelled edits.
