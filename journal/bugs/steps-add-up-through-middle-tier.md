# steps-add-up-through-middle-tier

- Found by: a tester of verdicts (a model).
- Symptom: Eight frontends each added calls that reach db through an API. Every step passed, and their sum fails.
- Cause: The references restored only services within one call of the change.
- Fix: They restore the whole fleet.
- Test: `TestStepsAddUpThroughAMiddleTier`.
- Cost: The first change on a snapshot with pushes executes the reference runs, and later ones share them; see [the journal entry](../parts-and-references.md).
