# moved-host-with-erased-data-keeps-values

- Found by: a developer (a model), as the cost of reimaged-into-other-service-gets-old-files-value.md (K42).
- Symptom: A host moves to another service and loses its agent's data directory at once. It keeps the values of its previous service's rollouts, without drift.
- Cause: A new data directory with a new service counts as a new image.
- Fix: Such an agent must first report the keys that twin wrote for the previous service. If the file has all of those values, they are drift with the old ones beside them.
  It gets no write, because an image of the new service can have the same values.
- Test: `TestHostThatMovesAndLosesItsAgentsDataShowsDrift` of `test/pushsim`.
- Cost: one more request, and drift for such an image, [unless its service has that value](reimage-into-other-service-is-false-drift.md). Secret keys are left out, because the host's new service may not read them.
