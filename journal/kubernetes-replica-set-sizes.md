# Who sizes the ReplicaSets during a staged update

Release 0.5.0 left that to Kubernetes, held its `maxSurge` pods, and only ever enlarged a ReplicaSet. Testers found three harms: the autoscaler counts held pods as idle,
a scaling event deletes ready pods, and a failed pod outlasts its reversal.

| Option | Result |
|---|---|
| Held pods, sized by Kubernetes (0.5.0) | Run. See below. |
| Held pods outside the selector | Not built: a ReplicaSet disowns such a pod, and creates another. |
| Refuse the creation of an unpermitted pod | Not built. It helps the autoscaler, but the sizes still include the refused pods, so the other two harms remain. It also leaves the ReplicaSet in `ReplicaFailure` with a growing backoff, and several replicas of the webhook would have to share one count. It is what the admission policy does while no controller runs. |
| Pause the Deployment | Not built: Kubernetes still divides `replicas + maxSurge` among the ReplicaSets of a paused one. |
| The mutating webhook keeps each size as it is, and the controller sets them | Chosen. The gate and the release remain the last check of a permit. |

Both ran against Kubernetes 1.34's own controllers, with a stand-in for the kubelet. The rows from cases are the testers' for 0.5.0, and one run for the new design.

| Trial | 0.5.0 | Chosen |
|---|---|---|
| 95% CPU on 8 pods against the autoscaler's target of 50%, `maxSurge: 100%` | Stays at 8 | Scales up |
| 40 to 41 pods while 10 start, `maxSurge: 1` | 8 ready pods deleted | None |
| A reversal beside unready old pods | Locks the Deployment | Accepts the fix |
| Three harmless updates, with a random size between 2 and 24 every 1 to 5 s (one seed) | One reversed, and two completed before all pods had a stage | All complete |
| Three more, with the controller killed at a quarter of those events | Not run | All complete |
| Two more, scaled to 0 for 12 s | Not run | Both complete |
| Two crashing updates with such scaling and kills | Not run | Both reversed |
| 300 pods with `maxSurge: 1`, scaled to 120 in the fourth stage | Not run | Complete after 38 s |

In none of the random trials, of either design, did the ready pods fall below the smaller of the sizes before and after an event.

Costs: a scaling event takes effect at the next reconciliation, and waits about 8 s in a failover. A stage's first write of each replica is deferred once, by 0.75 s, because its pod does not exist yet.
The Deployment's events report size changes that the webhook has undone. While no controller runs, Kubernetes divides a scale-up among both ReplicaSets, and only the old one's share starts.

Wrong guesses: the first rule gave the new ReplicaSet only its replicas, which would have deleted the serving pods of a rollback to a ReplicaSet that still runs. And the first scale-down of updated replicas
let them report the old value before their agent stopped, which twin took for drift.
