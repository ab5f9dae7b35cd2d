# old-input-has-new-descriptions

Found by an independent tester (a model). After an upgrade from bc927a7, a rehearsal's `/input` had the new descriptions of the built-in scenarios.

- Cause: a rehearsal stores only a built-in scenario's digest, which omits the description, and the lookup preferred the current definition.
- Fix: the model version of the rehearsal's snapshot selects the definition. Once that snapshot is deleted, nothing records the release, and the current description of the same faults is shown.
- Test: `TestBuiltInScenarioHasTheDescriptionOfItsRelease`
- Cost: none.
