# The gate for Kubernetes

## Problem

twin imported Kubernetes fleets, but nothing stopped `kubectl apply`, a new service was an error, and the example script reviewed one unrendered file.
The options below were decided by whether they can admit an unrehearsed edit, or refuse a reviewed one. Only those with numbers were measured.

## Binding a verdict to objects

| Option | Decision |
|---|---|
| A digest of the objects in the change, computed by the client | Rejected. A proposer could attach the digest of a harmful edit to a harmless change, and a suggestion would inherit it. |
| Diff the webhook's two objects, and look for a rehearsed change with those keys | Rejected. A request has one object, but a key such as the autoscaler's target is a product over several. |
| A digest of the whole new object | Rejected. Any field that another writer owns, such as an injected annotation, would refuse every later edit. |
| The server derives the change from the objects, and stores a digest of each object's edit: the paths that differ, with both values | Chosen. The digests are not served, so they confirm no guess of a secret. |

The old values are bound because a change holds factors. The count of replicas is bound only by its result, because a change sets it absolutely.

| Normalization | Decision |
|---|---|
| Kubernetes' own defaulting functions | Rejected. They need k8s.io/kubernetes in the server, and the pull policy's default is sticky: an update keeps that of the old image. |
| A round trip through the API types alone | Rejected. It hides an edit of a field that a later release has added. |
| The round trip for spellings and zero values, with unknown fields kept, less a list of defaults | Chosen. A default that the list lacks refuses a reviewed edit, and admits nothing. test/kubernetes checks the list against the real API server. |

A ConfigMap that no workload reads is not gated, or leader elections would need reviews. Its content is therefore checked when a workload first refers to it.

## Asking the gate

The endpoint runs the dry run of a start, with a function that submits the missing rehearsal instead of waiting for it. Admitting on the review's older recording
would have avoided the retry, but is not what the gate would start. Status 429 with a delay makes client-go retry by itself.

Exemptions are the webhook configuration's `matchConditions`. In the controller they would stop the autoscaler whenever no replica answers.

## A new or removed workload

| Option | Decision |
|---|---|
| An opaque key on the other services of the namespace | Rejected. There may be none, and they would be rehearsed with an envelope that nothing causes. |
| Rehearse a removal as `replicas: 0` | Rejected for reviews. It fails whenever the recording has any load, and no approval opens a failure. The approval names the recorded callers. |
| An inert key on a service that the fleet need not have | Chosen. Its value has a digest of the objects, so that an approval covers only those. |

## Rendering

Every source is rendered, because a ConfigMap of one may belong to a workload of another. A source whose inputs are unchanged is rendered once for both revisions,
so a chart with random values does not differ in every review. Only the changed objects and their context go to the server.
A kustomization that either revision includes is no source of its own: otherwise a base that an overlay drops would seem to be still applied.


## Measurements

The machine had a load average of 40 to 60 on 32 cores, and each figure is from one run.

| Step | Before | After |
|---|---|---|
| Defaults in a table by field name, instead of one regular expression: parsing a Deployment | 1.34 ms | 0.27 ms |
| The same: an admitted request, median and p99 with one caller | 32; 51 ms | 23; 42 ms |
| No second linearizable read for the lookup of reviews | 23; 42 ms | 21; 40 ms |
| Indexes of references, labels and kinds: the diff of a review that edits 1,000 workloads, client and server | 76 s | 1.8 s |

The target is a p99 of 50 ms. Eight callers without a pause get 60 to 87 ms. An admission takes about 7 ms of the leader's CPU, most of it to decode the 50 verdicts
twice, and otherwise waits for the start's four linearizable reads.

The test of 20 pull requests has a fleet that it writes itself. A second set of 20, model-written afterwards, ran on fleets imported from a real Prometheus with synthetic series:

| Pods; seconds until ready | Pass without a person, at first | With `probes_before_restart` |
|---|---|---|
| 4 with an autoscaler; 8 | 18 | Not run |
| 3; 10 | Not run | 18 |
| 6; 15 | 8 | 18 |
| 8; 20 | Not run | 7 |
| 3; 28 | 7 | Not run |

The two that remain lack telemetry: a probe's timeout, and the grace period. The model then restarted every start of over 20 s; [fitting](fitting.md) has its correction.
At 15 s the cause was [a fault of the model](bugs/start-within-kubelet-deadline-is-restarted.md).

A tester's third set, also model-written, ran on four recordings each for 8 pods that start in 5, 15 and 20 s. On all twelve, 14 of 20 pass without a person, which misses the target of 18, and none fails.
The other six edit a pod's or container's security context, tolerations, the token's mount, a Service's type and a disruption budget. They need an approval [by design](change-diff.md), so the share depends on the mix of edits.

With the drawn probe, a stated `startup_time: 1.25` fails `slow-starts` at 15 s on 34 of 60 recordings; before, on 0 of 100. That is a true harm. The scenario's starts take 22.5 s without the change and 28 s with it,
and the third failed probe comes after 20 to 30 s. A separate simulation of only that rule and the restart backoff gives 7.2 further restarts for the two restarted pods; twin reports 7.7, against a margin of 5.8.
The earlier model restarted nearly every such start in both runs, which hid the difference.

## Wrong guesses

- The first bindings trusted the unchanged objects of a review. A second workload of the same service, a Rollout that the cluster lacks, or another autoscaler's target could then
  bind an edit to a rehearsal that did not have it. A review can still contain a compensating edit that is never applied.
- An object without a workload went to its neighbors, so a HelmRelease was rehearsed on other services. Its own name now comes first.

## Toward stages

The controller has no state, and gets every decision from the server. To become the pods' agent it needs a watch of pods beside `workloadIndex`, and the admission must start
the rollout instead of its dry run. `Binding.Service` and `Binding.IsApplied` already connect a workload's template to a rehearsal, and the controller's own account is exempt, for reversals.

## Admitted edits that no recording has yet

A tester found a wrong answer. An admission starts no rollout, so the committed config lacked it. A service of 12 pods at 20% CPU went to 9 pods, and then from 1,000 to 230 millicores
in five reviews. Each passed on the same recording and was admitted. As one review, the five failed 13 scenarios.

| Option | Result |
|---|---|
| Refuse a second modelled edit of a service until the next recording | A rollback would wait for up to 15 minutes. |
| Put admissions into the committed config | A review's second object would then find its own old values changed, and a write that fails after its admission would stay in the config. |
| Rehearse on top of all admissions | Any edit of capacity would give every other team's apply a new snapshot with cold controls, and kubectl repeats a request for only 20 s. |
| Rehearse on top of the admissions of the review's own services (chosen first) | The change must pass with and without them, so an admission whose write failed opens nothing. Two services' edits within one import interval are not rehearsed together. |

The history is the only record: the leader reads it back to the end of the recording. The first three options were not built.

The last option now also takes the admissions of direct and indirect callers and callees. It [omits the other callers of a callee](bugs/admitted-edits-of-sibling-callers-add-up.md).
Only an edit with a modelled key changes another review's snapshot, so new images make nobody wait. A steady stream of modelled edits of related services can still outdate a review's verdicts repeatedly.

Two simultaneous requests each passed without the other. The leader now commits modelled admissions under one mutex, and first reads the history again: if that gives other edits than
were rehearsed, the answer is 429. The mutex is never held during a rehearsal. A condition in the ledger's command would also cover a commit that succeeds after its timeout, and was not built.

## The version of a step

A step compared only the fields that its review edits, which are none for a review of a ConfigMap. It now compares the pods' whole spec, and fails closed on a field that the manifest lacks.
Comparing only the stated fields would let an added container or argument advance. Comparing all of the pods' metadata would refuse every step after one `kubectl rollout restart`.

## Latency with recorded admissions

Once each admission had a ledger entry, a request decoded every event since the recording, and all verdicts twice under the mirror's mutex. A profile of the leader gave those 19% and 17% of its CPU.
Both are cached now; they were measured only together. Old and new ran alternately, at load averages of 30 to 45. Each cell is the median and the p99 of an admitted request, in ms.

| Run | One caller: old | New | Eight callers: old | New |
|---|---|---|---|---|
| 1 | 34; 62 | 23; 37 | 125; 204 | 42; 69 |
| 2 | 33; 52 | 19; 27 | 102; 158 | 37; 55 |
| 3 | 26; 35 | 20; 35 | 78; 111 | 46; 92 |

Eight callers still miss 50 ms. A request makes about seven linearizable reads and one commit in sequence, and checks the rehearsal's 50 results twice under that mutex.
