# Old clusters

## Problem

Every benchmark ran on a cluster without pushes. With pushes, a subject that a change makes worse at all is also tested against up to four [reference configs](parts-and-references.md).
The target was that a change to one service costs at most 1.2 times as much after 1,000 pushes. **It is missed:** the ratio is 3.7 at 4,000 hosts and 8.9 at 40,000, or 3.6 without the first change.
0.5.0, whose references restore fewer services, has 3.3 there.

## The load

```sh
scripts/bench-old-cluster age ./twin aged --seed 7102 --size 40000 3000 60000 --batch 60   # 21 minutes; 7 at the default size
scripts/bench-old-cluster time ./twin aged --seed 4 --changes 8 --loads changes versions
```

`age` takes the real path on `busy`: half versions, a quarter flags and a quarter modelled keys, on skewed services. One rollout for each push managed 0.4 a second on eight cores, so a rollout has up to 25 or 60 services.
The config is therefore that of 1,000 pushes, but the ledger has far fewer rollouts. Only three scenarios can find a fix, the pushes follow the recording, and the stages measure no CPU. Both clusters were aged by 0.5.0.

Workers' core-seconds, one run each on an overloaded machine. All digests on the old clusters are equal before and after.

| Load | New cluster | Old, before (cd483d80) | Old, after | 0.5.0: new; old |
|---|---|---|---|---|
| 40,000 hosts, 8 changes | 33.6 | 672 | 299 | 29.6; 96.3 |
| Its first change; the other seven | 2.5; 31 | 301; 371 | 187; 112 | 1.5 and 28; 59 and 37 |
| 4,000 hosts, 12 changes | 23.9 | 92.7 | 87.6 | 19.4 with another seed; 40.3 |
| Those with a completed push before each | 19.9 | 201 | 153 | 21.1 with another seed; 90.9 |
| 4,000 hosts, 3 versions | 22.7 | 14.6 | 13.3 | 15.5 with another seed; 10.2 |
| 40,000 hosts, 2 versions | 29.3 | 58.6 | 49.4 | |

The rows of 4,000 hosts precede the exact pairs. That fleet has pushes on over a quarter of its services, so nearly all its reference pairs were exact already. The burst was not timed on an old cluster.

## Each step by itself

CPU seconds in one process, once each, with equal digests in each column.

| Step | 4,000 hosts: 12 changes | With a push before each | 6 versions | 40,000 hosts: 8 changes |
|---|---|---|---|---|
| Before | 66.8 | 134 | 14.2 | |
| A reference pair has the usual control. `ControlOf` had kept `IsChangeHeld`, so each ran twice. | 60.8 | 112 | 11.3 | |
| Reference runs keep their logs, for the next config and for narrow faults. A version has no reference trials. | 57.5 | 83 | 9.8 | 325 |
| A reference of many services has only exact pairs | | | | 162 |

Its cones held all 131 pushed services beside the change's own, so no other change could share them, and a pair cost about a full run. With 3 and 12 pushed services, cones win: 21 against 42, and 33 against 72 for six changes.
So exact pairs begin above 16 services and 1% of the fleet. That is an interpolation. Where such a reference decides a verdict, its estimate can differ from that of the cones.

## Rejected

| Option | Result |
|---|---|
| Predicting a full run for a reference without a log, so that the leader places it | Emulated on 40 workers: 36.1 s against 36.7 and 34.3. Two scenarios on 24 workers: 15.7 and 17.6 against 16.3 to 17.7. |
| Sharing a cone's control between the trials of a verdict | 0.8 of 52 CPU seconds |
| Flattening the chain of logs that successive configs build | Not built. Over 300 configs the cache fills, but a config's controls keep their cost: 8 to 12 s per 60 configs at 40,000 hosts. |
| Counting the memory of derived snapshots | Not built. One has 2 MB at 40,000 hosts, and a worker keeps 32. The leader derives one in 5 ms. |
| Omitting a reference if the candidate's whole value is within half a margin | Not built. It would end 29% of the trials. |

## What stands in the way

- **The rule.** 40 changes had 654 trials against the baseline with a worsened subject, and about as many against the latest fix. In ten, such a subject scored above 0.5 in the first pair.
  Ending the others there would remove most of the cost, and would be weaker evidence.
- A scenario with a fault on a fraction of the hosts needs 12 pairs of each reference. Where a fault on the changed service spreads, each is a full run that no other service shares.
- A local reference restores the callers whose pushes added calls, and the faults of those callers are a further part. Both spread.
- **Nothing prewarms the references.** The first change on a recording pays about 150 core-seconds for them. That needs tasks of their own, which must not delay a control or a new recording.

## Harmless changes

`go test ./internal/bench/accuracy -run XXX -bench AgedFleet -timeout 2h -aged.seed 813500` pushes 1,000 changes that pass, and rehearses 150 common-sense changes before and after.

The [earlier experiment](parts-and-references.md#references-after-1000-pushes) mislabelled two things. Its added capacity started from the recorded size, so it cut some pushed services. And its fleet had no spare left,
so twin rightly said that the hosts would not come. The benchmark now adds a spare for each one that the pushes occupy. That showed two real bugs, each of which the exhausted spares had masked.
The first three rows repeat the pushes of that experiment, and the fixes were developed on the second.

| Seed; pushes | Failures; approvals before any push | After them | With [inherited harm](bugs/approved-harm-needs-approval-again.md) | And [exact pairs for added hosts](bugs/cones-fail-added-hosts.md) |
|---|---|---|---|---|
| 813500; 988 | 0; 14 | 5; 18 | 5; 18 | 2; 18 |
| 813500; 1,022 | 0; 14 | 9; 28 | 9; 11 | 2; 14 |
| 813502; 1,020 | 0; 0 | 0; 6 | | |
| 813528, a new seed with its own pushes; 1,019 | 0; 0 | | 2; 4 | |

On seed 813500, one of the two failures exceeds a pushed `max_backends`, which the oracle does not check. The other lowers a cost, and the oracle calls it harmful or unclear.
Four approvals on each of the other seeds are for omitted calls, as after a push of `missing_call_share`. The two failures on the new seed add hosts to one service, which then fails
7 and 17% of its requests in `changed-crashes`. A rerun with the later fixes of references, but not that of rounding errors, gave the same 1,019 pushes, 2 failures and 4 approvals, and the oracle calls both harmful, at 49 and 118 margins.
That service's pushes include `restart_on_exit: false`. So no harmless change fails on that seed.
