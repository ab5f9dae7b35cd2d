# The memory layout of Time Warp's history

## The problem

The first Time Warp spent about 700 ns of CPU per PHOLD event on four partitions of 1,024 LPs, and 1,200 to 1,500 ns
with 8,192 LPs each. One partition, which logs nothing, took 200 and 400 ns. The target of 35 million events/s on
16 cores allows 450 ns. The profile was flat over first touches of memory: the event, its reference count, and the
LP's step, handle and snapshot arrays. The kernel was bound by cache misses, not by instructions.

Roofline, from the profile's shares: the model's own step is about 60 ns (a logarithm and three draws), a heap pop and
push about 70, hashing 15, so about 150 ns with everything in cache and no logging.

## Options

CPU ns per executed event, on the shared, loaded development machine; repeats varied by up to 30%.

| Change, each against the line before | 1,024 LPs a partition | 8,192 LPs a partition |
|---|---|---|
| Per-LP arrays, reference-counted events, anti-messages by serial number (commit ed355b4) | 693, 727, 734 | 1,448, 1,565, 1,230 |
| One sequential log per partition, events by value, freed by segment (2c57ca3) | 382 | 738 |
| Heap with the first item inline and a branch-free pop | no gain beyond the noise | none |
| Prefetching the next events and the next LP (two partitions, heavier load, alternating) | not enabled | 932, 1,040, 1,093, 1,114 before; 903, 744, 737, 799 after |

My first guess was wrong: I stored each event once and counted references to avoid copying 64 bytes per delivery.
The copy is a sequential write and nearly free; the reference count was a miss long after the event had left the
cache. The by-value version is also shorter: an anti-message is a copy of its event, and there are no serial numbers.

Its costs: an LP saves its state at its first step in every segment, and a publication is logged once per receiver.
Segments are longer for large states to amortize the first.

## The fleet model

With 3,000 LPs whose steps do nothing (`BenchmarkTimers`, `BenchmarkPublications`; one run each, before the changes
above), a timer step cost 56 ns on the sequential engine and 40 ns on one partition, and 39 million timers and
deliveries cost 19 and 23 ns each. Over the reference fleet's 50 control runs, 80% of the sequential engine's time was
inside the services' steps, so the kernel could gain at most a fifth there. The library's in-place stable sort took 7%
of the heaviest differential runs; a natural merge sort on indexes takes 2.5% of a comparable profile.
