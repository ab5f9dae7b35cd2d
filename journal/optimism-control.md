# Controlling optimism

## The problem

Time Warp must beat the conservative engine on a slow network and stay near it on a fast one, on two very different
loads: PHOLD, where 1% of messages are due within the next lookahead, and the fleet, where nearly all are.

Two instruments were used. "Quiet" is an otherwise idle 32-core VM, three runs. "Virtual clock" is a throwaway
harness that ran all partitions on one core and added their measured CPU times and a fixed latency; it ran once per
setting on the loaded development machine, so only its round counts and commit shares are reliable.

## A window alone loses on the fleet

The first throttle was a window over GVT that halves or grows with the share of undone events. A fault has about 200
dense ticks, in which running one tick ahead is almost always wrong, between long sparse periods, in which it is almost
always right. The window was too large on entering the first and too small on leaving it. On the virtual clock,
`zone-loss-1` on 16 partitions at 2 µs latency took 0.25 s and committed 50%; the conservative engine took 0.11 s.

The density rule stops speculating while one lookahead window's work is long relative to a round trip. With it in
place, a higher tolerance of waste cut the rounds at a 2 ms round trip from about 1,150 to 670, so the tolerance now
rises from 3% to 18% with the share of time spent waiting. Both together, quiet, 16 processes (the model also changed
between the two commits, from 2,272 to 1,648 windows, so compare the commit shares rather than the times):

| Scenario | Window only (e975405) | With the density rule (3ff0ad7) |
|---|---|---|
| `zone-loss-1` | 0.97 to 1.23 s, 31 to 42% commit | 0.67 to 0.82 s, 93 to 94% |
| `surge-spike` | 1.11 to 1.35 s, 49 to 58% | 0.73 to 0.88 s, 98% |
| `restart-storm`, in one process | 0.35 to 0.39 s | 0.61 to 0.71 s: a loss |

## Three collapses

All gave right digests, at one lookahead per GVT round. I had tuned on 4 partitions and saw none of them there.

| Symptom on PHOLD, 16 partitions | Cause | Fix |
|---|---|---|
| 20 million events/s in some runs, 0.2 to 0.4 in others | Held output delays every event by a round, which caused 22% waste, and holding ended only below 5% | Holding ends as soon as waste is under 50% |
| 131,072 LPs always at 25,580 rounds | The density rule fired where speculation succeeds. It also assumed that a round costs its minimum; the typical one cost 0.5 ms | The rule needs 30% of incoming messages to be urgent; the round-trip estimate drifts up |
| Under CPU overload, 7 of 33 runs timed out | In the one run that I dumped, 15 windows were near zero and one was at its maximum. My reading: rollbacks of old speculation kept shrinking the former | Waste from before the last shrink is ignored; windows have a floor, and stop growing beyond 32 advances of GVT. 0 of 16 runs afterwards |

## Other changes

| Change | Result, quiet |
|---|---|
| Spinning 2 ms instead of 50 µs before blocking, in one process | `surge-spike` 0.77 to 0.35 s. Waking a blocked thread dominated a round. Used only by the benchmark, where each partition has a core. |
| The same over TCP | 0.78 to 2.8 s. Rejected. The spinner presumably delays the connection's goroutines. |
| Sending frames only after 64 events of work each (measured with the third fix and wider prefetching) | PHOLD over TCP 8.9 to 10.1 and 10.9 to 13.6 million events/s; no gain in one process |
| Density floor from 60 to 15 µs | In one process, `zone-loss-1` 0.39 to 0.35 s (conservative 0.28) and `surge-spike` 0.44 to 0.33 s (conservative 0.33); separate sessions |

## Density is a property of the run

In one process Time Warp still trailed the conservative engine. Partitions with little work were not dense, ran ahead,
and reported late, while the dense ones waited for the round. GVT reports now count the dense partitions. Medians of
nine alternating runs in ms, 16 partitions, on the shared development machine:

| Rule | `no-fault` | `zone-loss-1` | `surge-spike` | `restart-storm` |
|---|---|---|---|---|
| Conservative engine | 52 | 135 | 185 | 179 |
| Each partition decides alone | 40 | 161 | 173 | 226 |
| The same with a density floor of 2 µs | 45 | 139 | 189 | 235 |
| All stop speculating if one is dense | 49 | 139 | 175 | 169 |
| All stop if a quarter are dense (chosen) | 48 | 127 | 180 | 179 |

It costs `no-fault` 8 ms. Over TCP it raised `restart-storm` from 360 to 600 rounds and from 0.40 to 0.48 s, so it applies
only once partition 0 has seen a round of under 50 µs. Quiet, with the changes of kernel-throughput.md, three medians of
seven: `zone-loss-1` went from 173, 162, 157 ms to 135, 125, 120 (conservative 131, 125, 125), and `restart-storm` from
237, 224, 218 to 168, 123, 122 (conservative 130, 125, 124). These runs were repeated within one process. The slowest
of each seven took 270 to 320 ms for Time Warp, which always ran first, and 130 to 170 for the conservative engine;
I did not separate warm-up from an effect of the engine.

## Why one run does not get 6 times faster on 16 processes

I timed every step (best of three sequential runs) and summed, over the lookahead windows, the busiest partition's time.

| Scenario | All steps | Critical path, 16 partitions | With measured costs | One LP per partition |
|---|---|---|---|---|
| `zone-loss-1` | 534 ms | 66 ms | 65 ms | 42 ms |
| `surge-spike` | 516 ms | 62 ms | 57 ms | 33 ms |
| `restart-storm` | 397 ms | 73 ms | 54 ms | 54 ms |

So free synchronization would give about 8 times. A run takes 0.45 s, and 6 times leaves about 20 ms for all
communication: 27 µs for each of Time Warp's 750 rounds. A round among 16 processes over TLS takes 550 µs (the
conservative engine on `no-fault`: 1,267 rounds in 0.7 s), and the 200 dense ticks alone need one round each, which is
0.11 s. Writing to sockets from the partition's own thread might halve a round; it was not tried, because the result
would still be under 2 times, at ten times the CPU. For runs of this size, one run per core is the better use of a cluster.
