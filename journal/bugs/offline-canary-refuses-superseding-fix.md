# offline-canary-refuses-superseding-fix

- Found by: a tester of the push core's fixes (a model). A regression of [another fix](superseding-retry-skips-last-bake.md).
- Symptom: A value took its stage's hosts offline. `--supersede` with the old value, or with any if no host was left, was refused because "every host has these values".
- Cause: `checkSupersededStages` required only that no connected host lacks the new values.
- Fix: It also requires a connected host that has both rollouts' values.
- Test: the case of this name in `TestRulesOfUnrehearsedValues` of `test/pushsim`.
- Cost: None.
