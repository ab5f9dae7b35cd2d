# once-secret-key-loses-its-effect

- Found by an independent tester (a model).
- Symptom: A key that was secret by its name was pushed, and then got an effect on CPU. Rehearsals ignored the cost of all its pushed values, and a harmful change passed.
- Cause: A new value was secret if the old one was, and the model evaluated the effect on a secret's placeholder.
- Fix: A pushed value is public once rehearsals read its key. With only `secret: false`, new values are public and earlier ones stay hidden.
- Rejected: revealing the earlier values for every `secret: false`. A restore can bring back that declaration for a key that has since held a real secret.
- Tests: `TestPushedSecretHasTheEffectThatItsKeyGains`, `TestKeyThatIsDeclaredPublicHidesOnlyItsEarlierValues`.
