# many-pushed-keys-break-remote-pairs

- Found by: a tester of the core (a model).
- Symptom: After over 1,000 declared keys had been pushed, a wide change ended as `incomplete`.
- Cause: A reference config restores every pushed key, and other workers decoded it with the limits of a change file.
- Fix: Runs are decoded with the limits of `fleet.yaml`, in all three messages between workers. References omit inert keys.
- Test: `TestARunCanExceedTheLimitsOfAChangeFile`.
- Cost: None.
