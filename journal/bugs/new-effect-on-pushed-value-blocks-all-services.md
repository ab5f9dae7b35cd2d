# new-effect-on-pushed-value-blocks-all-services

- Found by an independent tester (a model).
- Symptom: A new effect in `fleet.yaml` that did not fit one pushed value stopped all rehearsals, and the change that corrects the value.
- Cause: A held value was resolved as a proposal.
- Fix: The effect is skipped, and changes of that service need an approval. Refusing the snapshot instead would stop the imports.
- Test: `TestNoHeldValueStopsARehearsal`.
