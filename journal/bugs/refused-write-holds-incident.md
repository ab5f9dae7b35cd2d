# refused-write-holds-incident

- Found by: a tester of the Kubernetes fixes (a model). A regression of an earlier fix in this release.
- Got: Another webhook refused a CPU cut that twin had admitted. An incident's fix of a caller failed its stage on that cut, and waited for two recordings.
- Cause: An admission counted as a stored edit.
- Fix: For an incident, an edit counts only once its update has had a stage, which shows that the cluster has it.
  The controller's abort says if the template was never stored, and the edit then counts for no change.
- Test: `TestEditThatMayNotBeStoredHoldsNoIncident`, `TestAbortedTemplateCountsUnlessItWasNeverStored`.
- Cost: As in 0.5.0, an incident is not rehearsed with an edit that is not staged (`incident-ignores-unstaged-edit`). The abort has the new parameter `unstored`.
