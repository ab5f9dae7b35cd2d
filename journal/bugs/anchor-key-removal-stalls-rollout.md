# anchor-key-removal-stalls-rollout

- Found by: an independent tester (a model).
- Got: Removing a key from defaults that another mapping merges stalled the rollout with `config_error`.
- Cause: The agent refused to remove a member that came from `<<`.
- Fix: It replaces that mapping's merge by a copy without the member.
- Test: `TestWriteValuesKeepsYAMLValuesAndComments`.
