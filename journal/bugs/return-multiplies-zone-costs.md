# return-multiplies-zone-costs

- Found by: a tester of evidence (a model).
- Symptom: A version with a CPU factor of 0.8 reached three zones in three rollouts. The return was rehearsed with 1.97 instead of 1.25.
- Cause: `FindReturn` multiplied factors of single zones as factors of the service.
- Fix: `Completion.HostShare` weights each factor by its share of the hosts that the return changes. The result is 1.23.
  Weighting by the whole service would undercharge the live checks of a return in one zone.
- Test: `TestAReturnWeightsEachCostByItsShareOfTheHostsThatChange` of `internal/push/plan`.
- Cost: Completions from 0.5.0 have no share, and count in full for their seven days.
