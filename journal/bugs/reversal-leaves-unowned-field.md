# reversal-leaves-unowned-field

- Found by a tester of Kubernetes, on the real control plane. Fixed.
- Got: After a reversal, an apply no longer removed a field that the reversed version had removed, so the correction matched no review.
- Cause: The restored field had no manager.
- Fix: The record has the managers and the last applied configuration from before the admission, and the reversal restores those of the template.
- Test: `TestStagesUnderDisturbances/outage`, `TestRestoredManagersOwnTheOldTemplate`.
- Cost: The record grows by those, so the controller's namespace has a copy of that configuration during the update.
