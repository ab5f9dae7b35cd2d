# demand-surge-holds-harmless-fix

- Found by: a tester of recovery (a model). A regression of [another fix](costly-fix-of-outage-completes.md).
- Symptom: Demand rose by 60% and caused errors. Their fix, at the same CPU, waited before its completion, and new hosts got the failing value.
- Cause: `checkEndedOutages` charged all growth since before the outage to the value.
- Fix: The last stage's hosts show how far the CPU had grown with the old value. If that exceeds `DemandTolerance`, it replaces it. A waiting completion repeats its stage on hosts that have joined; of 500 doubled costs, 3 (all down) and 4 (full CPU) complete with and without that.
- Test: TestFixOfAnOutageIsNotChargedForADemandSurge, TestHostsThatJoinDuringTheWaitOfACostlyFixGetIt.
- Cost: An old value that burns CPU while it fails looks like a surge, so a fix may cost as much, as in 0.5.0.
- Not fixed: While a stage waits for an excess of its own hosts, those that join keep the failing value, like all without a stage. Hosts that were down show no surge.
