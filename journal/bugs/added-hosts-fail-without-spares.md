# added-hosts-fail-without-spares (open)

- Found by: a developer (a model), with a search over fleets of 200 hosts in 100 services.
- Symptom: After 4 to 12 pushes of two hosts each, two more hosts fail `rack-loss` in 22 of 48 cases, although the oracle calls them harmless or unclear. Those pushes were not rehearsed. After [1,000 rehearsed ones](../old-cluster.md#harmless-changes) it did not occur.
- Cause: About 30 services wait for spares in the control, and one spare fewer reorders them. In the two cases examined, a reference charged the change with about four margins from the earlier pushes, to which it added under one.
- Attempts: Exact pairs [end the bias of cones](cones-fail-added-hosts.md), and not this. Inherited harm needs [no new approval](approved-harm-needs-approval-again.md), but excusing its failure too would leave steps without any bound.
- Test: `TestHarmlessAddedHostsPassAfterPushesHaveTakenTheSpares`, an expected failure.
