# section-as-switch-enables-autoscaler

- Found by an independent tester (a model), as a lead.
- Symptom: `set: {autoscaler: false}` was rehearsed with the autoscaler enabled.
- Cause: The value replaced the section's members, so the defaults held.
- Fix: A submission with a boolean for `autoscaler` or `repair` is refused, unless the fleet declares that key.
- Test: `TestSectionIsNoSwitch`.
