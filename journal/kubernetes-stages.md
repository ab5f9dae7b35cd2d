# Stages for plain Deployments

The webhook decided whether an update may begin. After that, no budget, halt or reversal applied. Only the chosen design was built; the others were rejected on paper.
[The controller has since taken over the sizes of the ReplicaSets](kubernetes-replica-set-sizes.md).

## What a host is

| Option | Result |
|---|---|
| A pod | Rejected. A write would remove its own host, and the new pod would be a new host, which gets the committed config. |
| A replica, which outlasts its pods | Chosen. The unchanged agent runs the replicas of one update, with a third kind of target. Permits, halts, surveys and the judge are those of hosts. |

Replicas are connected only during an update. The model gives a stage's unknown hosts recorded slots, so their names do not matter there. Signals name pods, so a presence has the pod's name,
and a new pod gets the median baseline of the others.

## What a write holds

| Option | Result |
|---|---|
| The change's keys | Rejected. They would stay managed, although Kubernetes edits `replicas`, autoscalers and ConfigMaps without a rollout, and each such edit would be drift. A pod cannot report `cpu_cost`, and secret values would be stored beside it. |
| One inert key with the rollout's ID | Chosen. The stages rehearse the review's own change. |

The price: no timeline says since when a recording has a modelled edit, so a later recording would get a cut twice. Such a rollout keeps the recording of its start.

## What holds a pod

| Option | Result |
|---|---|
| A scheduling gate in the template | Rejected. Removing it changes the template's hash, so every later replacement would need the controller. |
| A mutating webhook that fails closed | Rejected: no pod of the namespace is replaced while it is down. |
| One that fails open | Rejected alone: a killed controller releases the whole update. |
| That, and an admission policy that reads the update's record | Chosen. The API server refuses only the pods that the webhook would have held. |

The policy reads records through an informer. A pod could pass only if the webhook dies in the milliseconds in which that lags behind the admission.

## Permits

A write succeeds only if it releases a pod at once, after a last check of its permit. If it only raised a count, a stage of 25 pods with `maxSurge: 1` would go on for minutes after a halt.
Without a held pod, the write enlarges the ReplicaSet, is deferred, and asks for another permit. Waiting for the surge instead would leave most of a stage without evidence, which reverses it.
The pod is released before the record is stored. After a crash between the two, the next write takes that pod, so the count never exceeds the permits.

The Deployment's controller divides a scaling event in proportion to the ReplicaSets' sizes, held pods included, which would withhold capacity from an autoscaler.
The controller therefore enlarges the old ReplicaSet. With `maxUnavailable: 0`, Kubernetes leaves that as it is.

A reversal restores the template at its first permit, and then holds the pods of both templates, so reverse stages have budgets and halts too.

## Evidence

A pod that starts is no evidence, and no failure: an eviction would otherwise reverse a rollout. Its startup time includes scheduling and the image's pull, so it is not reported.

## Trials

`TestStages` has the real API server and controllers, and a stand-in for the kubelet. In one further run with 300 pods, bakes of 1 s and `maxSurge: 1`, the stages had 1, 75, 75, 75 and 74 pods, and began 2 to 5 s apart.
That run showed that an ended update listed the recorded pods as hosts that must catch up, and its replicas as disconnected agents. Both are fixed.
A tester's runs had two controllers behind a proxy, and a stand-in kubelet of their own. The budgets held with the leader killed, and paused for 16 s; with an autoscaler going from 8 to 20 to 4; and under a full quota.
Under that quota, `twin rollout show` names no cause for the four minutes until the reversal. Ten halts during an update of 400 pods were each followed by 0 to 5 releases, the last within 0.07 s.
Those runs found that [pruning broke a reversal](bugs/pruned-configmap-breaks-reversal.md).
No real kubelet, Argo CD or Flux has run, and the signals of pods have only a unit test.

## Changed tests

`TestGate` depended on load in four further places: ephemeral ports that an outgoing connection could take, rehearsals within the 20 s of kubectl's retries, `rollout undo` before the second
ReplicaSet existed, and exactly one admission in the history, although the API server asks again after a conflict. It now requires none after the dry runs, and one or more after the apply.
