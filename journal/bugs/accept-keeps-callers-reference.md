# accept-keeps-callers-reference

- Found by: a tester of verdicts (a model).
- Symptom: After a caller's push and then the callee's completed `accept`, a rise of 0.02% in the callee's `cpu_cost` fails with `earlier_steps`. 0.5.0 does that too.
- Cause: The `accept` moves only the callee's baseline. The references undo the caller's earlier push, which gives a config that never ran.
- Status: Open. `twin config export >fleet.yaml` ends it. Two designs were rejected without a prototype:
  - Moving the callers' baselines too would forgive their steps against every other callee, and so turn a wrong failure into a wrong pass.
  - Keeping only the callers' pushes from before the `accept` fails again at a caller's next push, because the ledger has no earlier values.
- Proposal: Store the callers' values with the accepted `plan.Reference`, and compare the accepted service's checks with a reference that has them.
