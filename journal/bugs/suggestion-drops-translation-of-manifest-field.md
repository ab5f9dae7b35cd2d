# suggestion-drops-translation-of-manifest-field

- Found by an independent tester (a model).
- Symptom: For a diff with `strategy: Recreate`, `twin suggest` offered the change without `restart_overlaps`. It still pushed the field, and opened the gate.
- Cause: The search took a diff's keys for independent.
- Fix: A field and its translation are omitted only together, and get no nearer values. The keys that ask for an approval are never omitted.
- Test: `TestAlternativeKeepsTheTranslationOfAManifestField`.
