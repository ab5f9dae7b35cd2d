# reimaged-host-gets-flat-repair-timeout

- Found by an independent tester (a model). It is the remainder of [upgraded-repair-rollout-stalls-catch-up](upgraded-repair-rollout-stalls-catch-up.md).
- Symptom: A controller declares `repair.startup_timeout`, and a6dcb8e pushed it as `repair: {startup_timeout}`. After the upgrade, a reimaged host gets the flat name `"repair.startup_timeout"`, while the other hosts keep the nested one.
- Cause: The name is now built in. `Document.resolvePath` writes a built-in key as one member if the file lacks its section, and does not know the controller's declaration.
- Fix: A permit names the keys to nest. The first rollout of the key decides: it nests if a controller declared the key at its start, or if it precedes ledger version 3.
- Rejected: Deciding by the current declaration gives the opposite fault to a key that 5bbaea3b pushed flat.
- Test: `TestNewImageGetsTheRepairTimeoutOfAControllerNested` in `test/gate` replaces the expected failure. `TestNewImageGetsAnEarlierRepairTimeoutNestedAfterAnUpgrade` runs a6dcb8e.
- Regression: The conversion of 0.5.0 dropped the rule for rollouts before ledger version 3, and the pattern of `scripts/check-upgrade` missed the test. The conversion and its repair now have the rule.
