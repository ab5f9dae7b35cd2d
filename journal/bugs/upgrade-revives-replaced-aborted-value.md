# upgrade-revives-replaced-aborted-value

- Found by: an independent tester (a model).
- Symptom: after the upgrade from a6dcb8e, a revert wrote an aborted value that an operator had corrected and adopted. A regression of the migration that restores aborted values.
- Cause: the migration knew only committed adoptions.
- Fix: it restores no aborted value of a key that the history shows as adopted in between. Those hosts get the committed value, as under a6dcb8e, which did not keep theirs.
- Test: `TestUpgradeRestoresNoAbortedValueThatAnAdoptionMayHaveReplaced`.
