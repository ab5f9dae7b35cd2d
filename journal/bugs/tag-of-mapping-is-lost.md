# tag-of-mapping-is-lost

- Found by: a tester of config files (a model).
- Symptom: The revert of the removal of `store: !Vault {path: db}` gives a host that joined meanwhile the mapping without its tag.
- Cause: Styles described only leaves. Nor did the saved spelling of a member have the tag of the mapping that its removal emptied.
- Fix: A leaf's styles and its saved spelling have the tags of the mappings that contain it. A write gives them to the mappings that it adds.
- Test: `TestRevertRestoresTheTagOfAMapping` of `test/pushsim`.
- Cost: Each reported leaf of a tagged mapping repeats the tag.
