# moved-host-with-erased-data-keeps-values (open)

- Found by: a developer (a model), as the cost of reimaged-into-other-service-gets-old-files-value.md (K42).
- Symptom: A host moves to another service and loses its agent's data directory at once. It keeps the values of its previous service's rollouts, without drift.
- Cause: A new data directory with a new service counts as a new image.
- No fix was attempted.
- Expected failure: `TestHostThatMovesAndLosesItsAgentsDataGetsItsOwnValueBack` of `test/pushsim`.
