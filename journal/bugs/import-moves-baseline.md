# import-moves-baseline (known bug 4)

- Found by a reviewer (a model) of the verdict rule, before a6dcb8e.
- Symptom: Small steps passed without limit once an import had read their values, or the recording showed the new size.
- Cause: The baseline was whatever the newest snapshot stated or inferred, and that follows the pushes.
- Fix: Ledger version 3 keeps each committed key's value before its first rollout. That is the baseline unless a person gives the key another value in `fleet.yaml`. Values committed earlier start from their own old value.
- Rejected: Walking the stored rollouts for each rehearsal, whose cost grows with the history.
- Test: `TestOnlyAPersonMovesTheBaseline`, `TestStepsAddUpAfterAnImportOfTheirValues`.
