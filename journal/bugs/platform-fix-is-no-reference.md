# platform-fix-is-no-reference

- Found by: a tester of verdicts (a model).
- Symptom: After a fix of `platform.provision_time` from 30m to 4m, steps of 100 s reached 840s, although 720s failed as one change.
- Cause: The platform had a baseline, but no latest fix.
- Fix: A change that edits a platform key and improves any check by more than its margin is the platform's fix. `fixed_services` has it as the empty name.
- Test: `TestAFixOfThePlatformIsAReference`.
- Cost: After such a fix, the shared runs of the second reference.
- Limit: By reading, an upgrade of a controller is still no latest fix. The mix has no field for that executable.
