# restore-blocks-reverts-without-drift

- Found by: a tester of restores and upgrades (a model).
- Symptom: A revert was refused with "adopt that value first", and the adoption found no drift.
- Cause: The drift and the refusal had a predicate each.
- Fix: `listHostDrift` serves both. A lost removal is drift, and a value that `fleet.yaml` states is not.
- Test: the case of this name in `TestAdoptionEndsTheDriftOfARestore` of `test/pushsim`.
- Cost: None.
