# PHOLD on the shard kernel

## Problem

With 16,384 logical processes (LPs) a step has 162 events, and lockstep needs 25,601 rounds. An empty round takes 0.4 ms among 16
processes over loopback TLS, so `--tcp` committed 0.3 to 0.4 million events a second on a quiet machine, and 1.9 to 2.6 with 131,072
LPs. bc927a7, which rolled back single LPs, commits 10 and 20. All figures are from an idle 32-core AMD EPYC VM.

## A fixed window

The guess was that only rollback by LP could close that gap. But a shard that repeats a whole window converges by lazy
cancellation, and its steps cost far less than a round. Million events a second over TCP, in three runs:

| Window; steps between saves | Rounds | 16,384 LPs | 131,072 LPs |
|---|---|---|---|
| 1 | 25,601 | 0.4, 0.3, 0.3 | 2.6, 1.9, 2.5 |
| 8; 4 | 6,265 | 1.4, 0.9, 1.3 | 8.4, 5.2, 6.9 |
| 32; 8 | 2,097 | 3.7, 2.4, 4.3 | 14.3, 11.3, 13.7 |
| 128; 16 | 696 | 10.0, 6.6, 9.9 | 21.9, 18.7, 21.7 |
| 256; 32 (**chosen**, about) | 424 | 11.3, 8.9, 11.8 | 25.7, 19.9, 22.4 |

Only a quarter of the work then commits. So the model declares the window: a rule in the kernel would also apply to the restart storm,
whose shards are as small, and which must commit 70%. Between threads no window gained more than the noise, and all lost with 131,072 LPs.

## Cheaper events and rounds

| Change | 16,384 LPs |
|---|---|
| No branch on "remote", and a table for the logarithm with an exact fallback | One thread: 21 to 23, then 24 to 29 |
| Linked lists in one array, so that a save is three copies (dropped) | One thread: 15 to 24 |
| A round's inputs in one cache line, and no yield in a wait's first 10 µs | 16 threads: within the noise |
| Loading all senders' lists before reading them (dropped) | 16 threads: 27.2 to 27.8 without, 26.1 to 33.6 with |
| `PAUSE` in the spin (not adopted: it needs assembly for each processor) | 16 threads: 28.4 to 29.8 |
| That, and stealing ten times later | 16 threads: 24.0 to 28.8 |

On 16 threads a round takes about 5.5 µs, of which a shard's step takes about 2. The rest is cache lines that move between cores, one
after another: the start of the round, the batches, and its end. Four threads are therefore faster than 16.

## Result

Alternating with bc927a7, at commit 8743a43:

| LPs; partitions | bc927a7 | Now |
|---|---|---|
| 16,384; 4 threads | 13.1, 13.3, 14.1 | 38.9, 41.6, 37.0 |
| 16,384; 8 threads | 20.2, 24.6, 21.2 | 32.4, 42.8, 35.7 |
| 16,384; 16 threads | 31.7, 33.1, 32.3 | 26.1, 33.6, 28.9 |
| 131,072; 16 threads | 28.5, 31.5, 29.2 | 84.8, 99.1, 85.0 |
| 16,384; 16 processes | 10.1, 11.8, 11.4 | 10.6, 10.3, 10.7 |
| 131,072; 16 processes | 19.3, 20.8, 19.8 | 25.1, 22.9, 23.5 |

The peers were not run again.
