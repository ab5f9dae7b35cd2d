# moved-host-keeps-restored-secret

- Found by: a tester of rollouts (a model).
- Symptom: A moved host kept the password that twin had written for its previous service.
- Cause: `listLeftovers` exempted a value that equalled the captured one, although this host never had it itself.
- Fix: A move undoes exactly `Host.Writes`. See [rule 6](../chosen-values.md).
- Test: the case of this name in `TestRulesOfMoves` of `test/pushsim`.
- Cost: None.
