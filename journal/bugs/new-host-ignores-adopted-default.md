# new-host-ignores-adopted-default

- Found by: a tester of recorded histories (a model), at 47b591d7.
- Symptom: A key had no majority at its first start. After a completion and the adoption of a later edit, new hosts kept the value of their image.
- Cause: An own value took the place of any committed one without a rollout, so it returned once an adoption had replaced the pushed value.
- Fix: A captured value keeps the limits of the pushed one that it replaces, and own values yield to such a value. An adoption that changes the default also ends the key's mark as host-specific.
- Test: `TestAdoptedDefaultReplacesOwnValuesAfterACompletion` and `TestAdoptionGivesADefaultToAKeyThatHadNone`
- Cost: None. A value that an earlier release has adopted has no limits, and behaves as before.
