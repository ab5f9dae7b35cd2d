# reimaged-host-gets-flat-repair-timeout

- Found by an independent tester (a model). It is the remainder of [upgraded-repair-rollout-stalls-catch-up](upgraded-repair-rollout-stalls-catch-up.md).
- Symptom: A controller declares `repair.startup_timeout`, and a6dcb8e pushed it as `repair: {startup_timeout}`. After the upgrade, a reimaged host gets the flat name `"repair.startup_timeout"`, while the other hosts keep the nested one.
- Cause: The name is now built in. `Document.resolvePath` writes a built-in key as one member if the file lacks its section, and does not know the controller's declaration.
- No fix was tried.
- Test: `TestReimagedHostGetsTheRepairTimeoutOfAControllerNested` (expected failure). It starts from nested files and does not run a6dcb8e.
