# adopt-of-two-zones-gives-other-zones-value (open)

- Found by an independent tester (a model), in an unreleased fix.
- Symptom: A host that waits for its zone's value gets another zone's adopted one, if a host of its own zone has also drifted.
- Cause, from reading: `listAbandonedValues` also counts hosts that have not drifted to the majority's value.
- Fix: None has been tried. It should count only those that have.
- Test: The case of this name in test/knownbugs, an expected failure.
