# The kernel's cost per event

## The problem

On 16 cores in one process, Time Warp committed about 20 million PHOLD events/s, or 800 core-ns per event. The
target, twice the fastest peer, was estimated at 35 million: 450 ns.

Roofline: one PHOLD step through the executor (three draws, a logarithm, the budget and the trace hash), with no queue
and everything in cache, takes 100 ns on this machine. One partition, which queues but logs nothing, takes 180 to 210.
So 16 cores could reach about 80 million if history, messages, rollbacks and waiting were free.

The VM has no cycle counters, so I attributed timer samples to instructions. The heap pop was the largest function
(10 to 17% of busy time). Most other hot instructions were first loads of an event, an LP, its state or its route.
A step logs 248 bytes, and up to 4 MB of history per partition passed through a 1 MB L2 cache.

## Changes

Medians of CPU ns per executed event, before and after each change, alternating, 3 to 7 runs on the shared development
machine. Its speed drifted, so compare only within a cell. Differences under about 5% are noise.

| Change | Partitions | 1,024 LPs each | 8,192 LPs each |
|---|---|---|---|
| Unsorted far tier, radix-sorted batches, 32 events prefetched at once (454b483) | 4 | 636, 622 | 1,029, 756 |
| No inbox grouping for a time's only event; no requeueing of an unchanged timer (5c26267) | 4 | 622, 512 | 756, 658 |
| A GVT report after 1,024 units of work instead of 4,096, which cuts the history by 40% (9ee3115) | 8 | 594, 538 | not run |
| Reused stacks of undone steps; preallocated segments (caba092) | 12 | 652, 626 | 710, 665 |
| Executor and context padded to their own cache lines (36839ab) | 12 | 626, 588 | 665, 626 |
| Segments of 512 steps instead of 128 (9ee3115) | 12 | 444, 434 | 496, 477 |
| Sent events wait in an outbox while their routes are prefetched (0e4c1c6) | 12 | 436, 444 | 508, 486 |

I expected the queue to be the main gain. For small partitions it gained almost nothing; its value is that a sorted
batch shows far enough ahead to overlap cache misses. I had not expected false sharing, since each partition allocates
its own executor. The hint was samples on loads of fields that every step writes.

Tried and dropped, measured the same way:

| Option | 1,024 LPs each | 8,192 LPs each |
|---|---|---|
| Frames and polls four times as often, to cut rollbacks: 0.5 points more commit | 594, 628 | not run |
| A waste target of 1% instead of 3% | 626, 627 | 665, 703 |
| Huge pages for the heap (`madvise`) | 626, 650 | 665, 712 |
| Sorting only the leading 16 bits, with the remainder in the heap | 449, 444 | 485, 496 |
| Prefetching the events in the heap too | 432, 444 | 486, 484 |
| Profile-guided optimization: 6% does not pay for a profile to maintain and slower builds | 444, 413 | 496, 467 |
| Prefetching received frames and cost counters: unconfirmed, the host was overloaded and the profile promised 1.5% | 714, 652 | 771, 728 |

All kept changes together, on a quiet 32-core VM, alternating, million committed events/s:

| Run | Before (7f96ed7) | After (3d21a27) |
|---|---|---|
| 16,384 LPs, one process | 18.6, 23.4, 21.1 | 31.8, 33.0, 32.6 |
| 131,072 LPs, one process | 18.0, 19.6, 20.6 | 29.4, 31.6, 32.8 |
| 16,384 LPs, TLS over TCP | 9.8, 10.4, 10.7 | 10.5, 11.9, 12.0 |
| 131,072 LPs, TLS over TCP | 12.4, 13.7, 13.9 | 19.5, 21.1, 21.1 |

That is 480 core-ns per event, 7 to 10% short of 35 million. The profile is now flat: the model 13%, the queue 12%,
prefetch stalls 9%, waiting 9%, frames 9%, and no kernel function over 8%.

Elsewhere, in the same session: the sequential engine took 373 to 420 ms before and 339 to 354 after on `zone-loss-1`,
and 415 to 494 against 439 to 468 on `restart-storm`. The storm on 200 processes took 5.1 to 8.0 s against 4.9 to 5.2;
its peak history rose from 193-205 MB to 203-235 MB, presumably with the longer segments.

## Beside the peers

Each peer ran a small PHOLD model with the same generator, and every run committed the same count as `twin`. They were
compiled with `-O3 -flto -march=native -DNDEBUG`. Devastator (2c32fda) used 16 threads and its default options.
ROOT-Sim (58be4dac) used adaptive checkpoints and the best of three GVT periods: 5 ms for 16 threads, and 1 ms for
16 Open MPI 4.1 ranks restricted to loopback TCP. The peers' times exclude creating the LPs; `twin`'s include that, the
trace digest and, over TCP, TLS. ROSS was not built.

The runs alternated on the shared, busy development machine, confined to 20 cores. Over TCP `twin` can use all 20,
because its connections have their own threads, and ROOT-Sim 16; those runs have a quarter of the end time. The figure in
parentheses is a fourth run on 32 cores while the host took about 15% of the CPU time.

| Million events/s | 16,384 LPs | 131,072 LPs |
|---|---|---|
| `twin`, one process | 33.3, 22.1, 33.8 (22.7) | 29.9, 31.0, 30.6 (22.8) |
| Devastator, threads | 15.6, 6.5, 13.5 (10.6) | 7.2, 7.5, 8.6 (6.5) |
| ROOT-Sim, threads | 7.9, 10.0, 8.3 (7.6) | 4.8, 8.7, 5.6 (4.6) |
| `twin`, TCP | 6.8, 7.4, 6.6 (3.7) | 10.2, 11.8, 10.9 (5.4) |
| ROOT-Sim, TCP | 1.7, 2.5, 2.1 (2.3) | 2.1, 3.0, 2.2 (1.9) |

A busy machine seems to cost the peers more. Devastator's earlier figures, from another session, are 17.7 and 11.4;
against those the quiet figures above are 1.8 and 2.8 times.
