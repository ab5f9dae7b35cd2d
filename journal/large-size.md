# The large size on separate machines

470,000 instances of 28,000 services on 40,000 shared machines, `busy`. docs/internals/performance.md has the latest results. Every figure is one run, on one-core virtual machines of
4 GiB whose core also runs their network tunnel. A request for 1,000 machines was refused, so **the largest cluster had 500**. The first four clusters took 372 core-hours, and the fifth 227.

## Questions that one machine cannot answer

A one-core worker holds a few logs of 50 to 180 MiB, and one machine has the memory of 30 such workers. The 50 scenarios need more holders than that.

1. On 100 and 300 machines: do two recordings and their logs stay on their holders, and which runs set the wait of a narrow change?
2. On 1,000: do the leader and the distribution keep up, and what does a failed tenth add to a burst that has all the cores that it can use?
3. On 500, after the fixes that question 2 led to: when does the same burst end, and what do the same narrow changes wait without slow workers?
4. On 500, with the release's rule: do the fleet-wide changes and the fitted versions end, and when? Their waits are chains of rounds on hundreds of idle cores, which one machine cannot supply.
   1,000 machines take 220 core-hours to start, which leaves too little of the 400 for the four loads.
5. On 16 workers of 8 cores: what is the p99 of 15 bursts while a worker or the leader fails?
6. On 24 machines with 88 cores, which are half as many: how long does a halt of 40,000 agents take with the new push core, under delay and loss?
7. On 500, with model version 8 and before the work on its waits: where does the time of narrow changes, of a burst and of first versions go, and do the parts and references still fit the workers' memory?
   An emulation has neither the logs' sizes nor the network. Fewer machines would change which controls are prewarmed.
8. On 16 workers of 8 cores: question 5 again, for 0.5.0 and the new scheduling on the same machines. An emulation has no real failure of a machine's logs.
9. On 9 machines with 52 cores: does a fleet-wide key reach 470,000 stand-in agents and return, with a halt and a leader's failure? The processes saturate one shared machine.
10. On 500: what do the loads of question 7 wait after the work on them, and does the queue grow over 15 minutes at 14,000 changes a day?

## What each cluster showed

The clusters, the loads and other commits differ between rows, so no row is the gain of one fix.

| Workers; commit | Wait of narrow changes | Cause | Fix |
|---|---|---|---|
| 110; 79ecc74b | 31 to over 240 s, half of them opaque | One core prewarmed four replicates for 100 s, and executed their cones in turn. It lacked the run without faults. Each cone executed all pools, for up to 2.8 s. | c70505dd, 206552a9, 87b973d4 |
| 316; 1f9318a8 with the express level | Median 21 s, longest 44 s, with 87% of the cores idle | A cone with a shared boundary made its worker drop that log's key. Tasks went to holders that still computed the log. An outage's verdict executed all its boundaries itself, for up to 82 s. | de26e139 |
| 496; de26e139 | Median 8.7 s, p95 24 s | Exact pairs that spread. A group, or a move to peers, took 30 to 70 s where one core takes 15. Three holders executed a wide change's cones in turn. | bfc50131; the move was then deleted |
| 496; bfc50131 | Median 13 s, p95 33 s | Its machines needed a fifth more CPU time for the same controls. The cones of a wide change that execute on the verdict's own worker were still serial. | 3e46dfb0: those are requested too |
| 496; 0c0406ca | Medians 6.6 and 8.8 s, p95 15 and 24 s | [The fifth cluster](#the-fifth-cluster) | |

The first cluster also showed that every worker reconnected its link for revocations every five seconds, because a heartbeat was read as a document.

By themselves, in one process on a loaded machine, with equal digests. These are core-seconds of a verdict in `aged-hosts`, as means of four changes:

| Step | 1% more CPU | An image without an envelope |
|---|---|---|
| Before | 2.8 | 2.4 |
| An index of each machine's instances, one hash for each charge, a heap for removals | 1.7 | 1.3 |
| A cone reads the logged replies until its requests differ | 1.8 | 0.03 |

Wrong guesses: I gave the later replicates a third as many holders as the first, but they get four times its tasks. I keyed a wide cone by its candidate's boundary,
which cut a burst's full candidates of replicates 1 to 3 from 1,113 to 331, and expected a cone to cost a twentieth of a run. In `aged-hosts` a pair of them costs 7 to 10 s.

## Where the time goes

The fourth cluster, from `twin bench load`. The burst's limit is its CPU time divided by the cores, or its longest chain of runs if that is longer.

| Phase | Took | Limit | Half of the workers; 90%; the last | Until the 90% |
|---|---|---|---|---|
| Upload and loading of a whole recording | 33 s | 9 s: one core's decoding and conversion | 13; 16; 33 s | Computing 41%, collecting 7%, sending 19%, disk 0.3%, waiting for chunks 30% |
| With its warming | 77 s | 42 s: the 90% of loading, and the longest control | 67; 77; 77 s | Computing 41%, sending 9%, waiting for chunks 13%, for a task 37% |
| 40 narrow changes in 40 s | Median 13 s, slowest 36 s | 4.3 s for all: the control under `callee-*` faults. 12 to 18 s for those that spread. | 67; 67; 67 s | Computing 13%, sending and disk 0.4%, waiting for other workers 64%, with tasks queued 23% |
| A burst of 20 while a tenth fail | Over 190 s | CPU: 40 s. Chain: five rounds of about 15 s. | 149; 185; 195 s | Computing 23%, sending and disk 0.5%, waiting for other workers 38%, with tasks queued for their holders 38% |

- **Narrow changes were last because of more work.** Half of them spread in one of four heavy scenarios: 2 to 5 s to find that out, 11 to 26 s for the full run, and 1 s for the cones.
  The same control took 2.2 to 9.2 s between the tenth and the ninetieth percentile of the machines.
- **The burst's last were waiting for one worker.** Both fleet-wide changes had 49 verdicts by 151 s. In `aged-hosts`, the verdict's worker executed eleven cone pairs in turn until 172 s,
  and the rule then started again with exact pairs. That second test on cones and exact pairs is what makes five rounds.
- Warming keeps 200 cores free for rehearsals, and ends at `--max-warming` before the optional copies do.
- The leader used 0.5 to 0.7 cores, of which an unknown part served the benchmark's five status requests a second. The servers peaked at 1,900 to 3,500 MiB with `GOGC=200`, and the workers at 3,300.

## The timeouts

The third and fourth clusters left fleet-wide changes and versions unanswered at the benchmark's timeouts:

| Measure | Target | de26e139 | bfc50131 | Load |
|---|---|---|---|---|
| A change to one service on an idle cluster | | 8.0 s | 8.2, 7.9 s | `--mode burst --changes 1`, with every share 0 |
| 40 such changes while a tenth fail: median; p95 | p95 10 s | 8.7; **24 s** | | `--changes 40 --window 40s --seed 23` |
| 40 others without a fault | | | 13; **33 s** | `--seed 24` |
| Those with two workers in ten at a fifth of their speed | 30% longer | 7.5; 31 s | | |
| A burst of 20 while a tenth fail: its two fleet-wide changes | 30 s | **Over 170 s** | **Over 190 s** | `--mode burst --bursts 1 --seed 25` |
| Its other 18: median; longest | 30 s | 16; **36 s** | 21; **37 s** | |
| 28,000 changes a day for 130 s, across a new recording: refusals; most unfinished | None; no growth | 0; 16 | | `--rate 0.324 --opaque-share 0.75 --slide-every 70s --seed 22` |
| Their median wait; those without an answer after 150 s | | 19 s; **3 of 43** | | |
| Warming of a whole recording; of the next window | | 60 s, its limit; 27 s | 60 s | |
| Peak memory of a worker | 3,600 MiB | 3,300 MiB | 3,300 MiB | |

No task was lost or stuck in their logs. I repeated the last scenario, `aged-hosts` with 1.6% more CPU, in one process: it ends after 1,280 core-seconds and five rounds.

| Cause | Evidence | Fix |
|---|---|---|
| Its 28 cones have 5,172 services, cost a third of an exact pair each, execute on three holders, and are then replaced by exact pairs | 130 s on the cluster. Their profile is that of a full run. | 3e46dfb0, and the rule of 92d096df, which clears on at most eight cones |
| A run with faults on all changed services had 142 KB compressed, and a message lists 2 MiB of requests | In `changed-restart`, five pairs executed at a time, and the last 20 took 57 s on an idle cluster | The lists are delta-encoded: 247 bytes |
| Each candidate of a fit waits for its slowest verdict | Four or five candidates in 150 s | None |

I did not make the placement prefer fast machines. A worker's time to decode the snapshot has a correlation of only 0.1 to 0.5 with its runs' times, and the fastest fifth by it gains 8 to 15%.

## The fifth cluster

It had the recording and the changes of the fourth, and all three fixes, so no fix was measured by itself. Its cores lost 5% of their time to their hosts. Narrow changes waited a median of 6.6 s with a p95 of 15 s (seed 23), and 8.8 and 24 s (seed 24).

- All 206 changes ended. The burst's fleet-wide ones took 83 and 164 s, and 8,500 and 12,400 core-seconds. Both fail. `aged-hosts` was last again, 51 s after the other 49 verdicts.
  The slower one's verdict in `changed-restart`, whose requests were delta-encoded, equals that of the sequential engine.
- The burst's cores computed for 28% of the time, waited for other workers for 45%, and idled beside queued tasks for 22%.
- The longest waits of the daily load are fits. The version that took 323 s had seven candidates, three of them in all scenarios; its first verdict in `slow-provisioning-surge` alone took 130 s.
  The fleet-wide change that took 343 s was rehearsed twice, because its stages were fitted.
- Every 5 s of the 200, these many changes were unfinished: 4 to 13 in the first minute, 7 to 14 in the second, and 11 to 20 in the last 80 s. The last ended 230 s later.

The three examples of examples/machines fail the built-in scenarios and their fixes pass, with equal verdicts on the sequential engine, and on three partitions of the conservative and the optimistic one.
A narrow and a fleet-wide change on 2,400 instances of 200 machines also have equal verdicts in five scenarios on those engines, across three workers.

## The sixth cluster

It answers question 7, at 6d1a09ae, which has model version 8 and [returns oversized cones to the leader](chains-of-rounds.md). It took 158 core-hours. Each load ran once, with debug logs, and no verdict was computed again.
The limit is the CPU time on all cores, or the longest single run if that is longer.

| Load | Waits | Limit | Half of the workers; 90%; the last | Until the 90% |
|---|---|---|---|---|
| 40 narrow changes in 40 s, while the first snapshot loads (seed 24) | Median 48 s, longest 77 s | 47 s of CPU | 57; 71; 91 s | Computing 52%, collection and kernel 12%, sending 0.8%, waiting for the snapshot 9%, beside queued tasks 26% |
| 40 on the warm cluster (seed 23) | Median 14.6 s, p90 23 s, longest 29 s | 4 to 17 s: one full run | 41; 59; 64 s | Computing 12%, sending and disk 0.4%, waiting for other workers 78%, beside queued tasks 4% |
| A burst of 20 while a tenth fail (seed 25) | Fleet-wide 115 and 131 s, crashes 36 to 54 s, median 20 s | 57 s of CPU | 79; 122; 136 s | Computing 45%, sending 1%, waiting for other workers 30%, beside queued tasks 18% |
| 14 first versions and flags in 10 s, on the other 446 workers (seed 22) | Median 25 s, p90 83 s, one unanswered at 150 s | 14 s of CPU | 122; 146; 152 s | Computing 8%, waiting for other workers 74%, beside queued tasks 16% |

The first row was meant to be warm: my script saw an empty queue before the workers had loaded the snapshot. No worker exceeded 3,290 MiB.

- Of 54,000 core-seconds, 16,700 were full controls that another worker had already executed.
- 16 of the 40 warm narrow changes ended with one full candidate of 8 to 17 s, which started 3 to 7 s late, after its differential run had spread. No group started.
- A worker without the log of the run without faults executed that run, a differential control that spread, and the full control, in series.
- Four changes waited 14 to 17 s in `surge-entry-points`. Model version 8 gives a service below a small entry point its own surge, whose controls are not prewarmed.

## The last cluster

It answers question 10 at 87607e67, with 487 workers and the recording's seed of the sixth. A tenth failed in the burst, and stayed away. No row is the gain of one change.

| Load | Waits | Half of the workers; 90%; the last | Until the 90% |
|---|---|---|---|
| 40 narrow changes (seed 23) | Median 8.3 s, p90 25 s, longest 30 s | 40; 52; 64 s | Computing 11%, waiting for other workers 51%, beside queued tasks 31% (needed ones: 2%) |
| The burst (seed 25) | **Both fleet-wide changes [were incomplete](bugs/early-part-fails-verdict.md).** Crashes 3 to 5 s, the others at most 37 s | | Computing 66%, beside queued tasks 18% (11%) |
| 14 versions and flags (seed 22) | Median 13 s, p90 33 s, longest 47 s | 30; 45; 48 s | Computing 35%, beside queued tasks 58% (5%) |
| 146 changes in 15 minutes (seed 63955) | Median 13 s, p90 40 s. Four fleet-wide ones 86 to 168 s | | 22% of the cores' time |
| A burst on 462 restarted workers with that fix, without a fault (seed 63977) | Fleet-wide 102 and 162 s, the others at most 41 s. CPU limit 67 s | 145; 158; 166 s | Computing 37%, waiting for other workers 23%, beside queued tasks 35% (9%) |

The most unfinished changes of each minute were 6, 8, 8, 6, 7, 8, 5, 4, 0, 10, 12, 10, 8, 7 and 1. That load had one recording, so no warming competed with it.
**The tail of narrow changes did not improve,** and 0.5.0 had a p95 of 15 s on that seed. I fetched no logs of this cluster, so its cause is not traced. The idle share beside queued tasks rose, because far more improbable tasks are now queued.
`twin replay --pairs` verified one verdict from each of the first four loads, all of changes under 200 core-seconds. With the push's machines, this cluster took 362 core-hours, and that of questions 8 and 9 took 44.

## Budget for 1,000 machines

| Work of a day | Core-seconds | Counted as |
|---|---|---|
| 96 warmings | 2.8 million | 3,600 controls of 8 s |
| 13,650 narrow changes | 5.5 million | 400 each; the measured median of a first version is 160, and its p90 800 |
| 350 fleet-wide changes | 3.5 million | 10,000 each, which is a lower bound |

That is 14% of the cores, so throughput is no limit. More machines would prewarm all 32 replicates, and halve the CPU limit of the burst. They shorten no chain.

## What stands in the way

- A p95 of 10 s needs an exact run in a surge of under 7 s. It takes 11 to 18 s on one core, and eight machines were slower on this network.
- A burst of 30 s needs two rounds for a fleet-wide change, instead of up to five.
- A version that fails its default envelope still took up to 125 s, although [its candidates execute in parallel](parallel-fitting.md).
- A cone whose requests differ still executes all pools, which takes 0.4 to 1 s.
- A control's result has 20 to 85 MB, and its transfer takes 0.7 s in the median.

## Changed tests

`TestOnlyARunWithMuchTimeLeftIsSpread` got later sample times, and was then deleted with the move to peers. `CheckPools` now rounds the charges itself.
`TestLargeRunIsCompressed` became `TestEncodedRunKeepsItsSelectors` and `TestFaultsOnAllServicesOfALargeFleetFitInOneMessage`, which fails without the delta encoding.
