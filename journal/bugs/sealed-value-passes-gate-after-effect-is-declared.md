# sealed-value-passes-gate-after-effect-is-declared

- Found by an independent tester (a model).
- Symptom: A change of a secret key passed. The key then got an effect under which the value fails, but the start and the stages passed.
- Cause: The stored change has a reference, and the model evaluated the effect on that text.
- Fix: The gate rehearses the value itself, under the change's digest. A new submission of that reference is refused, because its verdicts would have the same digest.
- Test: `TestSealedValueHasTheEffectThatItsKeyGainsBeforeTheStart`.
