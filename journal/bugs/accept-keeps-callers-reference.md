# accept-keeps-callers-reference

- Found by: a tester of verdicts (a model).
- Symptom: After a caller's push and then the callee's completed `accept`, a rise of 0.02% in the callee's `cpu_cost` fails with `earlier_steps`. 0.5.0 does that too.
- Cause: The `accept` moves only the callee's baseline. The references undo the caller's earlier push, which gives a config that never ran.
- Status: Open. `twin config export >fleet.yaml` ends it. Two designs were rejected without a prototype:
  - Moving the callers' baselines too would forgive their steps against every other callee, and so turn a wrong failure into a wrong pass.
  - Keeping only the callers' pushes from before the `accept` fails again at a caller's next push, because the ledger has no earlier values.
- Failed attempt: The start stored each caller's raised `call_factor` with the accepted `plan.Reference`, and the mix multiplied the baseline's `cpu_cost` by the load that the references take away. That needs no further run.
  But calls and cost are not equal in the model, which resolves a callee's load only to 1/32. After the `accept`, web failed 4.19% of its requests in the surge, and 3.87% in that reference, at a margin of 0.13 points.
  The step of 0.02% still needed an approval, and one of 0.2% failed. An error of the other sign would let steps exceed what was accepted, so it was not kept.
- Not built: Judge the accepted service's checks against references with the callers' stored values. Each of the four references would need such a variant, because the callers' other callees have accepted nothing.
