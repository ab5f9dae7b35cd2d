# effect-reads-placeholder-of-stated-value

- Found by an independent tester (a model).
- Symptom: `fleet.yaml` stated a list with a token for a key with effects. A change to 3.5 times the CPU passed as a saving.
- Cause: The effect was evaluated on the text `(secret)`.
- Fix: The modelled changes of such a service need an approval, as for [a pushed value](effect-reads-placeholder-of-list.md).
- Rejected: refusing the recording, which would stop the imports of all services and leave stored ones as they are.
- Test: `TestEffectOfAStatedValueWithASecretMemberNeedsAnApproval`.
