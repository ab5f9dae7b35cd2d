# ended-outage-counts-as-version-cost

- Found by: a tester of verdicts (a model). A regression of unmeasured-opaque-steps-add-up.
- Symptom: A version without CPU readings ended an outage in which the CPU was a third. Later changes needed an approval for a cost of 3.
- Cause: The step at the push was charged to all earlier samples, although those before the outage already had the CPU of now.
- Fix: The deepest abrupt drop that lasts until the push cancels the step, at most entirely, for the samples before it.
  A limit by the earlier samples' level was rejected: the daily curve would hide real costs.
- Test: `TestTheEndOfAnOutageIsNoCostOfItsFix`.
- Cost: A real cost is missed before a drop of the load by 10% or more within 15 minutes that request metrics do not explain.
  On 7,680 windows of 120 `busy` services, that cancels 222 of 6,388 detected costs of 17% for the earlier samples, and 473 of 811 false readings. `calm` services have neither.
- Limit: An outage that begins gradually is no drop.
