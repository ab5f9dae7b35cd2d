# bundled-steps-use-up-bundled-fix

- Found by a developer (a model), as the remainder of bundled-cuts-after-raised-limit-add-up.
- Trigger: A key moves back toward its value in `fleet.yaml`. One step comes with the fix of another key, and each later one with some modelled edit.
- Got: The steps pass until the service is as badly off as before that fix, or as in its baseline.
- Cause: To the rule, that fix was a trade for the steps. The ledger kept the config at the key's extreme, and none of those in between.
- Failed attempts: Charging the key's way alone gave extreme-value-charges-config-that-never-existed. Charging from the config alone gave bundled-fix-hides-later-steps.
- Rejected: Keeping only the config after the first step, because the fix can come with any step. An approval wherever the two charges differ, because every real trade would need one.
- Fix: The ledger keeps the config before each such rollout, and a step is tested from each in turn. The tests end at the first config from which the key's own way has no effect,
  so most changes need no further run. Beyond 16 configs, two adjacent ones merge into the earlier value of the key beside the later values of the others. That can charge too much, but not too little.
- Tests: TestAFixBesideAStepDoesNotHideLaterBundledSteps, TestAFixAtAnyIndexOfALongSeriesDoesNotHideTheLaterSteps, TestASeriesOfTradesDoesNotBlockAHarmlessCut.
