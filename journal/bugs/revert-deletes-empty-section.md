# revert-deletes-empty-section

- Found by: a tester of rollouts (a model).
- Symptom: The revert of `labels.team` deleted a host's own `labels: {}`, and that of `plugins.cache` its `plugins: null`.
- Cause: A removal also removes the mappings that it empties, and only the member was saved.
- Fix: Before each write, the agent saves which of the key's sections are empty. Any removal of the last member restores that section, in whatever order the members go, also if they are dotted names beside it.
  Saving it with the member's original would have failed for two members that are reverted in the order of their pushes.
- Test: the case of this name in `TestRulesOfMoves` of `test/pushsim`, and `TestRemovalOfTheLastMemberKeepsASectionThatWasEmpty` of `internal/push/configfile`.
- Cost: One more entry in the agent's store for each section. An agent that has lost its data directory, or that wrote the member under 0.5.0, still removes the section.
