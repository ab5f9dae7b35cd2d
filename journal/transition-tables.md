# Transition tables for polling controllers

## Problem

With Kubernetes' HPA, 50 scenarios took 3,196 core-seconds instead of 22. Each poll had a new time and a per-service seed, so the
decision cache hit 6% of 47 million calls.

## Design

- A controller declares `polling`. Its input then has relative time, no seed and rounded values, before every call.
- The table is open addressing over an append-only byte array. A lookup takes no lock, and the collector has nothing to scan.
- Verification moved from a list per run to one queue per executable. An entry is usable at once, and a run's `Verify` drains the queue.
  Using only verified entries would make every concurrent run repeat the same decisions during the first 1.1 s.
- At a fixed point the neighboring signals are probed within an aligned block. Deriving the range from the entries that happen to be in
  the table would be cheaper, but the wake conditions are saved state, which would then depend on the table.

## Cost of the first use

One single-service change on `calm` with its controls, before differential runs existed, on a loaded machine, one run each. The stock
autoscaler took 49 core-seconds.

| Change, cumulative | Core-seconds in the adapter |
|---|---|
| Table and derived wake conditions | 112 |
| The adapter memoizes the replica calculation | 80 |
| No search for services of over 24 hosts | 71 |
| The adapter collects garbage less often | 50 |

Upstream's calculator takes about 1 µs per pod, and every decision is made twice, so the few largest services dominate.

## Wrong guesses

- A resolution of 0.1% while hosts are unready is not exact when usage is in millionths: `twin controller check` found a counterexample
  at once. Kubernetes reads whole millicores, so the adapter's pods now request one core, and the declaration holds by construction.
- The model applied a decision from the table at once, and one from a process at the end of the tick. Digests were equal, but the order of
  a shard's messages was not, and the kernel's check of repeated steps stopped a run. All decisions of a process now wait.
- The search for wake conditions was expected to dominate. It was an eighth.

## Second round: cheap misses

A rehearsal on `busy` made 6.2 million lookups and 2.0 million decisions, and one on the next snapshot still 1.0 million. 80% of the misses had an
unready host, and so a resolution of 0.1%; 28% had a scale-down window that was counting down. 1,331 distinct settings multiply both. So the
misses cannot be avoided, and each had to cost less. Ratios to the stock autoscaler, on 32 idle cores, alternating, with fleet seed 11. The stock
rehearsal itself became a fifth cheaper between the two commits.

| Rehearsal | 7a5a83a | 61d7e29 |
|---|---|---|
| `calm`: first use; next snapshot; repeated | 4.4, 3.4, 3.7; 3.1, 2.9, 3.3; 1.15, 1.24, 1.17 | 2.8, 2.9, 2.7; 2.2, 2.4, 2.1; 1.26, 1.35, 1.19 |
| `busy` | 4.1, 4.1, 4.5; 3.6, 3.5, 3.5; 1.38, 1.46, 1.70 | 2.8, 2.9, 2.9; 2.2, 2.4, 2.3; 1.31, 1.25, 1.35 |

Each change by itself, in core-seconds of the first use on `busy`, on a loaded machine, one run each:

| Change | Gain |
|---|---|
| Keys are 96 bits of SHA-256, equal values are stored once, and a tick's lookups are one batch whose cache misses overlap | twin: 65 to 51. An entry takes 32 bytes instead of about 110. |
| The adapter caches ranges of CPU values, because the recommendation is monotonic | Adapter: 58 to 37 |
| One pod of each group carries the group's request, because upstream copies every container | 40 to 26 |
| The SDK waits in a raw `ppoll`, so the Go runtime's monitor thread stays asleep | 25.5 to 19.9 |
| The adapter first asks upstream about one pod, which settles most polls of a large service | 23.5 to 21.0; on `calm`, 19.3 to 10.3 |
| Wake conditions for services of over 24 hosts too, with a faster tag parser and prefetching | Within the noise. Kept, because it removes a limit. |
| twin waits in the same way, so a run keeps its thread | A burst on 32 idle cores: 1,010, 962, 919 to 949, 904, 905 core-seconds, and 38.6, 36.3, 34.1 to 34.1, 32.5, 33.3 s |
| One verifying process at a time, for the sake of its cache | None; dropped |

A property test compares the adapter's three shortcuts with upstream on one ordinary pod per host.

Not built:

- A resolution of 1% for unready hosts would change upstream's decisions.
- Ranges in the table, under a declared monotonicity: finding one takes about ten calls, and most inputs apart from the CPU occur only once or twice.
  Inferring ranges from the entries at hand would make results depend on the table if the declaration is wrong.
- A faster, non-cryptographic hash would save an eighth of a lookup, but a proposer chooses a controller's own settings, and could then make two inputs collide.

## Sharing

A worker copied a peer's table once, when it installed the executable. In a cluster that starts together, all tables are empty at that moment,
so nothing was ever shared. A worker whose table missed now asks random peers for random samples every 5 s, until a sample is under 10% new. That
needs no cursor or state per peer, and its cost does not grow with the cluster. Imports stop at half of a generation, so they evict nothing.

## Upgrades

Tests covered an upgrade's rehearsal, but nobody had started its rollout. It never ended: its first stage listed hosts that had no value to confirm.
The gate also ignored a quarantine of the new executable, and reports did not name it. An upgrade now completes without a stage.

## Adapters

Only the HPA has an adapter. The modules of Nomad's autoscaler and of Knative could not be downloaded when it was written.
