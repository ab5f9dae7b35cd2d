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

## Adapters

Only the HPA has an adapter. The modules of Nomad's autoscaler and of Knative could not be downloaded when it was written.
