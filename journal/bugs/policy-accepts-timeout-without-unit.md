# policy-accepts-timeout-without-unit

- Found by an independent tester (a model), in an unreleased fix.
- Symptom: A policy's fault set `repair.startup_timeout: 450`, and every rehearsal was then incomplete.
- Cause: [That fix](own-repair-timeout-must-be-a-duration.md) left the check to the resolver, which a scenario reaches only on a worker.
- Fix: A scenario needs a duration there.
- Test: `TestScenarioNeedsAUnitForTheRepairTimeout`.
