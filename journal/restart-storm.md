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
