# two-reverts-leave-wrong-committed-value

- Found by: an independent tester (a model).
- Symptom: After an export and two reverts, the committed value was the intermediate one.
- Cause: The first revert's correction kept naming the value that the second removed.
- Fix: In ledger version 3, a revert redirects the earlier corrections of its keys.
- Test: `TestSecondRevertRedirectsTheFirstCorrection`.
- Cost: it takes effect once every server is upgraded.
