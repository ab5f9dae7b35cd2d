# returning-host-misses-push-and-adoption

- Found by: a tester of recorded histories (a model), at 47b591d7.
- Symptom: A host that was away from before a key's first rollout until after an adoption kept its old value, and was not behind.
- Cause: An own value took the place of any committed one without a rollout, so it returned once an adoption had replaced the pushed value.
- Fix: A captured value keeps the limits of the pushed one that it replaces, and own values yield to such a value. An adoption that changes the default also ends the key's mark as host-specific.
- Test: `TestAdoptedDefaultReplacesOwnValuesAfterACompletion` and `TestAdoptionGivesADefaultToAKeyThatHadNone`
- Cost: None. A value that an earlier release has adopted has no limits, and behaves as before.
