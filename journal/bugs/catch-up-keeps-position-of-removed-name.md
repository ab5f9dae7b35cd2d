# catch-up-keeps-position-of-removed-name (fixed by a refusal)

- Found by an independent tester (a model).
- Symptom: One push removes a name, and another adds it at another position. A host that skips both keeps the old position.
- Cause: `order` places only the names that a write adds. If the value is equal too, the host gets no write.
- Not built: Sorting existing names by a permit's order would apply the outdated order of an earlier rollout of another key, and no revert would undo it.
- Fix: The gate refuses an `order` beside a key that a rollout has removed, however long ago, because an old image can still have the name. The user can revert the removal, or delete `order`.
  Comparing positions as a part of the config would lift the refusal, and needs a planner of whole configs.
- Test: `TestNoHostKeepsTheOldPositionOfANameThatReturns`.
