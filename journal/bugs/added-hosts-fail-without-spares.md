# added-hosts-fail-without-spares (open)

- Found by: a developer (a model), with `BenchmarkAgedFleet` of internal/bench/accuracy.
- Symptom: On a fleet of 200 hosts in 100 services, after 1,000 pushes, added hosts fail `rack-loss` although the oracle calls them harmless or unclear. [Old clusters](../old-cluster.md#harmless-changes) has the counts.
- Cause: About 30 services wait for spares in the control. One spare fewer reorders them, so each has scores between −18 and 33, with a mean near 2 in 128 exact pairs. The worst of them reaches a mean near 4 in 32 pairs.
  Earlier pushes that took spares add their own harm, which a reference charges to the change.
- Attempts: Exact pairs [end the bias of cones](cones-fail-added-hosts.md), and not this. Inherited harm now needs [no new approval](approved-harm-needs-approval-again.md); excusing its failure too would leave steps without any bound.
  Judging the waiting services as one subject was not built.
- Test: `TestHarmlessAddedHostsPassAfterPushesHaveTakenTheSpares`, an expected failure.
