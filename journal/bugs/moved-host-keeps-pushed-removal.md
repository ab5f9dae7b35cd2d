# moved-host-keeps-pushed-removal

- Found by: a tester of rollouts (a model).
- Symptom: A moved host did not get back a key that its previous service had removed.
- Cause: `listLeftovers` looked only at leaves with a value.
- Fix: A move undoes exactly `Host.Writes`. See [rule 6](../chosen-values.md).
- Test: the case of this name in `TestRulesOfMoves` of `test/pushsim`.
- Cost: None.
