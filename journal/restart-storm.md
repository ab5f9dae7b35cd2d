# The restart storm

## Problem

One partition emits 100 times its normal events, and they reach 200 simulation nodes. The others run ahead, its messages roll them
back, their anti-messages roll back others, and GVT waits for it.

The fleet model's `restart-storm` is too mild a test: on 16 partitions it committed 94 to 96% of its events, since most
rolled-back sends are reproduced. `twin bench storm` is PHOLD in which a restart notice changes everything that its receiver
sends afterwards, so that no rollback is absorbed. Its hot partition has 1,000 LPs. A storm from a single LP cannot be
rebalanced, and runs at that LP's pace.

## Result

`twin bench storm --end 32`, 200 processes on a quiet 32-core AMD EPYC VM, commit a280a0c, three runs each.

| | Quiet (`--factor 1`) | Storm, `--disable all` | Storm, defaults |
|---|---|---|---|
| Seconds | 2.8, 2.8, 3.7 | unfinished after 10 | 5.4, 6.0, 7.2 |
| Million events executed | 6.8 | 30 to 43 | 12.9 to 13.5 |
| Committed | 96% of them | under 41% (the whole run has 12.1 million) | 90 to 93% |
| Anti-messages | 13,000 | 4.5 to 6.6 million | 87,000 to 97,000 |
| Longest GVT stall, seconds | 0.30, 0.30, 0.82 | 1.8, 2.1, 2.9 | 0.42, 0.47, 0.86 |
| Peak history of all nodes | 0.12 to 0.13 GB | 3.4 to 3.7 GB | 0.19 to 0.20 GB |
| Time per committed event, against quiet | 1 | | 1.03, 1.06, 1.16 |

With six processes per core, the hot partition's idle peers cost nothing, which flatters the ratio. With a core for each
(`--partitions 24 --lps 48000`), the gain of moving LPs by itself is 3.4 times:

| | Seconds | GVT rounds | Time per committed event, against quiet |
|---|---|---|---|
| Defaults | 1.58, 1.61, 1.65 | 163 to 207 | 0.62 to 0.65 |
| `--disable rebalancing` | 5.47, 5.53, 5.69 | 2,245 to 2,638 | 2.1 to 2.3 |
| `--disable all` | unfinished after 5 | | |

## Moving hot LPs

A rebalance restarts the run from a checkpoint on a new assignment. It is the recovery path, so no migration protocol exists.
The trials below were single runs on a busy machine.

1. **Sampled step times as costs** (50 processes, 8 cores): four rebalances, and 33% of the run after 15 s. The quiet run
   rebalanced too. One step in 32 is timed, so many LPs had cost 0 and all landed in one partition, and one preempted step outweighed
   a whole partition.
2. **Times shrunk toward event counts:** one rebalance, finished in 11.7 s. The kernel later also capped each sample relative to the LP's mean.
3. That made a slow run with frequent checkpoints never rebalance, because no interval had enough events. The profile now accumulates
   over checkpoints until it has 8,192 events per partition.
4. **A threshold of 30 ms of gain** never fired on 200 processes: the hot partition spends its time sending, which is not sampled. A load of three
   times the balanced one now suffices. The required gain doubles with each rebalance.
5. **The restart itself** stalled GVT for 12.7 s on 200 processes, and made live workers miss pings. The table of 200,000 LPs was
   allocated once per worker on the coordinator, and again on each worker. With sparse slices cut in one pass the stall was 0.65 s.

The coordinator also requests a checkpoint as soon as a partition's event rate is three times the mean, instead of waiting up to 2 s.
That gain was not measured by itself.

## Cheaper checkpoints and restarts

On 200 one-core machines the storm stalled GVT for 1.24 s, and for 3.8 to 4.4 s with a failed machine, when 68 to 71% of the events committed.
Two later requests for 200 machines were refused, so everything below is from 200 processes on one 32-core machine.

The guess that TLS handshakes cause the stall was wrong: the mesh is connected before the timed run, and outlives an attempt. A timeline
of the coordinator showed these causes. Each gain is from single runs on the shared development machine.

| Cause | Change | Gain |
|---|---|---|
| The coordinator sorted all LPs and events, assigned all LPs anew, and sent every worker a varint per LP | Events stay encoded; only hot and orphaned LPs move; the assignment is sent as runs | `BenchmarkPlanRecovery`: 404 to 60 ms, 197 to 44 MB allocated, 349 to 79 KB per worker |
| A checkpoint undid all speculation | The cut follows the executed steps | 82 to 94% commit |
| A restart spent 40 rounds on growing the window. A hot partition kept too many of its hot LPs. | The checkpoint holds the window; an overloaded partition is emptied | 154 to 103 rounds, together |
| A partition that reported first looked hot, and caused checkpoints | A review waits for all reports | Not measured by itself |

Not flushing frames from an idle partition was tried once, to save packets. The run did not finish in 19 s, and the idea was dropped.
Removing the sort also exposed that a part could list an event twice, if it had been cancelled and sent again. The sort had hidden that, and the random tests found it.

These changes did little for a failure, which still lost up to 2 s of a 6 s run. The interval now shrinks with the square root of the
partition count beyond 16, to 0.57 s for 200. That is the shape of Young's formula; the 16 was not tuned.

Longest stall in seconds, and share of events that commit, in three runs. One process is signalled once GVT has passed 30%. Pairs of columns
alternated; during the last pair, the host withheld up to half of the CPU. All digests were equal.

| Fault | 311e6e8 | With the table's changes | The same | With the shorter interval |
|---|---|---|---|---|
| None | 1.09, 0.57, 0.61; 80 to 88% | 0.51, 0.44, 0.49; 94 to 96% | 0.81, 0.77, 0.77; 94 to 96% | 0.46, 0.59, 1.00; 83 to 93% |
| SIGKILL | 2.35, 2.18, 3.04; 64 to 66% | 1.74, 1.67, 1.77; 68 to 71% | 5.84, 2.00, 2.13; 65 to 86% | 1.91, 0.62, 0.94; 81 to 88% |
| SIGSTOP | 3.81, 4.20, 3.89; 62 to 66% | 3.51, 3.45, 3.00; 66 to 75% | 7.10, 2.85, 3.82; 71 to 77% | 1.85, 1.94, 2.16; 91 to 93% |

A silent failure takes 1.5 s to detect, so its stall stays above 1 s. The timeout was kept, because a false suspicion costs a restart and a
worker. Each checkpoint sends about 16 MB to the coordinator; what the shorter interval costs a one-core coordinator is unmeasured.
