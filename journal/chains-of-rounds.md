# Chains of rounds

On 500 machines, cores idled for half of a burst while a fleet-wide change waited up to 343 s and a version 323 s. I traced each pair of each verdict:
when the rule first needed it, where it executed, and when it ended.

All times are **emulated** on a heavily loaded machine: the real cluster with one-core workers and the placement of a large fleet, on `busy` with 4,000 hosts, 300 services and 3,000 calls.
Each run holds its core for 48 or 64 times its CPU time. The changes follow each other on idle workers, and no worker failed. All compared verdicts were equal.

## Where the time went

| Chain | In one verdict | Change |
|---|---|---|
| An oversized cone executed its exact pair on the same worker. | 83 full runs, in an earlier study | 1 |
| After a first pair that was a cone, no cost was known, so every later pair counted as short. | All 106 pairs of a version, with their boundaries, on one core: 90 s | 2 |
| A growing cone stayed on the holder of its boundary, whatever it cost. | Eight cones of 1 to 3 s each in series | 2 |
| A part alone was predicted by the first pair of the whole change. | Full runs for a differential one | 2 |
| Narrower envelopes, the other trials and the parts each began after the previous one. | Over 20 rounds for a failing version | 3 |
| An exact pair began after its cone had proved oversized. | One more round for each batch | 3 |

## 1. Oversized cones return to the leader

The prototype, without its switch: a local rehearsal also defers the exact pair, which its scenarios then share. I did not time it again.
On six one-core workers at the reference size, the prototype took one verdict from 19.0, 19.0 and 21.1 s to 7.1, 8.6 and 7.8 s.
Releases cannot confuse the new result: a leader assigns tasks only to workers of its own model version, and this release has a new one.

## 2. Any cone is requested by its cost

A cone's cost is the highest of its hosts' share of two full runs, that of any earlier cone of the verdict, and a twentieth of a run after a first pair that cost as much.
A cone's boundary gives the cost of a full run. 150 workers, 50 scenarios, seed 63201; **one run each**, on the fleet that I traced:

| Change | Before: wait; core-seconds | After |
|---|---|---|
| 1.5% more CPU for a hub | 3.9 s; 96 | 5.3 s; 105 |
| 30% more | 8.8 s; 237 | 4.4 s; 130 |
| A hub crashes | 6.0 s; 108 | 3.7 s; 106 |
| A version of the largest hub that fails its envelope | 205 s; 4,501 | 39 s; 3,958 |
| A release of 50 services | 142 s; 4,962 | 49 s; 4,354 |
| 1.2% more CPU for all | 32 s; 2,268 | 24 s; 1,984 |

## 3. Later pairs are requested at once

Copies of all trials that the verdict may reach, and its parts, advance side by side. Each continues twice on assumed results: further pairs have no harm, or repeat the earlier ones.
What they would need is requested as speculative. The rule's own trials never see an assumed result. The exact pair of a cone is requested beside it, with the share of earlier cones that were oversized.

With unlimited cores, the three verdicts of `TestLaterPairsSaveRoundsAndKeepTheVerdict` take 4, 4 and 2 rounds instead of 12, 14 and 3.
80 workers and seven of the long scenarios, which is the ratio of 570 workers to all 50. The seed 63207 is new, and both builds ran at the same time:

| Change | Without: waits | With | Without: core-seconds | With |
|---|---|---|---|---|
| 1.5% more CPU for a hub | 4.0, 6.1, 4.3 s | 4.0, 4.8, 4.4 s | 32; 41; 34 | 35; 41; 37 |
| 30% more | 4.0, 7.0, 3.9 s | 4.0, 4.3, 4.5 s | 24; 38; 26 | 35; 39; 54 |
| A version of the largest hub that fails its envelope | 42.3, 41.8, 40.3 s | 24.6, 22.3, 26.6 s | 756; 838; 757 | 1,219; 1,415; 1,311 |
| A release of 50 services | 46.0, 46.7, 42.9 s | 28.7, 31.4, 24.0 s | 1,492; 1,599; 1,401 | 1,715; 1,714; 1,608 |
| 1.2% more CPU for all | 13.7, 18.5, 12.6 s | 15.3, 14.3, 11.9 s | 386; 457; 379 | 570; 552; 475 |

It applies only if a control costs at least a second, so most scenarios of the reference size do not use it.

| Option | Result |
|---|---|
| Whenever a verdict waits for any requested pair; 150 workers, 50 scenarios, one run | Version 39 to 38 s, release 49 to 44 s, fleet-wide 24 to 20 s, for 6 to 35% more core-seconds. Those cores were busy already. Rejected, because a burst on 32 cores could only lose. |
| Advancing the rule's own trials early | Not built. The suggested envelope would depend on which had finished. |
| Assumed rounds of the references | Omitted, because most changes need no run of a reference. |

My wrong guess was that the rounds were the main cause. Most of the gain came from a prediction of zero.
One comparison with 400 emulated workers on an idle 32-core machine gave no result: all six runs exceeded my timeout of 100 s.

## What stands in the way

- A narrow change that spreads waits for one full run, which no prediction shortens.
- The first pair under a part's faults executes on the verdict's own worker, after the change's own, because the verdict may need its runs.
- A speculative pair that has started is not paused for a needed one of its level.
- Growing cones that end oversized cost about one full run each, and queue on the few holders of three boundaries.
- Neither change 2 nor 3 was timed in a burst, under a flood or on real machines.
