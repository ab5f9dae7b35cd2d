# catch-up-keeps-position-of-removed-name (open)

- Found by an independent tester (a model).
- Symptom: One push removes a name, and another adds it at another position. A host that skips both keeps the old position.
- Cause: `order` places only the names that a write adds. If the value is equal too, the host gets no write.
- Not built: Sorting existing names by a permit's order would apply the outdated order of an earlier rollout of another key, and no revert would undo it.
  A refusal would block each key that returns long after its removal. The remedy is to compare positions as a part of the config.
- Test: `TestHostThatSkipsTheRemovalOfANameGetsItsNewPosition`, an expected failure.
