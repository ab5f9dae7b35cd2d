# accept-keeps-callers-reference

- Found by: a tester of verdicts (a model).
- Symptom: After a caller's push and then the callee's completed `accept`, a rise of 0.02% in the callee's `cpu_cost` fails with `earlier_steps`. 0.5.0 does that too.
- Cause: The `accept` moves only the callee's baseline. The references undo the caller's earlier push, which gives a config that never ran.
- Two designs were rejected without a prototype:
  - Moving the callers' baselines too would forgive their steps against every other callee, and so turn a wrong failure into a wrong pass.
  - Keeping only the callers' pushes from before the `accept` fails again at a caller's next push, because the ledger has no earlier values.
- Failed attempt: The start stored each caller's raised `call_factor` with the accepted `plan.Reference`, and the mix multiplied the baseline's `cpu_cost` by the load that the references take away. That needs no further run.
  But calls and cost are not equal in the model, which resolves a callee's load only to 1/32. After the `accept`, web failed 4.19% of its requests in the surge, and 3.87% in that reference, at a margin of 0.13 points.
  The step of 0.02% still needed an approval, and one of 0.2% failed. An error of the other sign would let steps exceed what was accepted, so it was not kept.
- Fix: The start stores those factors with the accepted reference. That service and its callers are also compared with a variant of each reference that keeps them, or the current ones if those are lower,
  and the variant with more harm counts. The callers' other callees have accepted nothing, and keep the plain references.
- Tests: `TestAnAcceptCoversTheLoadOfACallersEarlierPush`, which also has five steps that must stay blocked, and `TestAnAcceptStoresTheCallsOfEarlierPushes`.
- Cost: Up to one more pair for each reference pair of such a service, and a field in a rollout, a reference and a mix. An `accept` from before 0.6.0 has no factors.
- Limit: Only earlier pushes of `call_factor` are kept, and only for a service that the accepted change edits. `twin config export >fleet.yaml` ends any other such failure.
