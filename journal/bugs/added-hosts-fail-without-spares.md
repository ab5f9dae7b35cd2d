# added-hosts-fail-without-spares (partly fixed)

- Found by: a developer (a model), with a search over fleets of 200 hosts in 100 services.
- Symptom: After 4 to 12 pushes of two hosts each, two more hosts fail `rack-loss` in 22 of 48 cases, although the oracle calls them harmless or unclear. Those pushes were not rehearsed. After [1,000 rehearsed ones](../old-cluster.md#harmless-changes) it did not occur.
- Cause: About 30 services wait for spares in the control, and one spare fewer reorders them. In the two cases examined, a reference charged the change with about four margins from the earlier pushes, to which it added under one.
- Attempts: Exact pairs [end the bias of cones](cones-fail-added-hosts.md), and not this. Inherited harm needs [no new approval](approved-harm-needs-approval-again.md), but excusing its failure too would leave steps without any bound.
- Fix: In the first expected failure, the change added three millionths to the error rate of an unrelated service, in two of 32 pairs. Any excess counted as a step. For a bystander, one below a thousandth of a margin no longer does.
  `TestARoundingErrorIsNotChargedWithTheHarmOfEarlierPushes`. That adds no run, and steps that small can now add up in a service that the change does not load.
- Open: Of 24 such cases on three seeds, 12 still fail: one that the oracle calls harmful, seven unclear and four harmless. The oracle judges the step alone, and the sum is real: of twelve rehearsed steps on one seed, the sixth is the first to fail.
  An approval instead of such a failure would move the bound on the sum from about two margins to five, so I did not build it.
- Test: `TestHarmlessAddedHostsPassAfterPushesHaveTakenTheSpares`, an expected failure.
