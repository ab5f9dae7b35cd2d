# effect-reads-placeholder-of-list

- Found by a developer (a model), while looking for the mistake of [once-secret-key-loses-its-effect](once-secret-key-loses-its-effect.md) elsewhere.
- Symptom: A key with effects got a list with a password. The effects were evaluated on the text of its reference.
- Cause: A secret member makes the whole value secret, also under a key with effects.
- Fix: Such a submission is refused. If hosts already hold such a value, the modelled changes of its service need an approval.
- Tests: `TestValueWithASecretMemberIsRefusedForAKeyWithEffects`, `TestEffectAcceptsNoPlaceholder`.
