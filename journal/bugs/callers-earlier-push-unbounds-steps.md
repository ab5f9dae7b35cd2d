# callers-earlier-push-unbounds-steps

- Found by: a tester of verdicts (a model).
- Symptom: After a push lowered a caller's `call_factor` to 0.9, the callee's `cpu_cost` rose in steps to 1.12, although 1.10 failed as one change. 0.5.0 stopped the sixth step.
- Cause: The references of the whole fleet also undid the caller's improvement, so they failed as many requests as the steps did.
- Fix: Each reference has a local variant. It restores only the services that the change loads, and the callers whose pushes added calls. A caller whose pushes removed calls keeps its config.
- Test: `TestAnEarlierReductionOfCallsHidesNoStepOfTheCallee`.
- Cost: Up to two more reference configs for a check that a change makes worse. Changes of different services do not share their runs. Not measured.
