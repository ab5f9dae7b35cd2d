# Prewarming the controls of later decisions

## Problem

A fleet-wide change needs 12 pairs in most scenarios, and 32 in a few. Only replicates 0 to 3 were prewarmed below 340 workers. In a burst at the reference size, the controls of the others were 400 to 780 full runs,
a fifth of its CPU time, although they do not depend on any change.

## Options

| Option | Result |
|---|---|
| 16 controls for each core, while under half of the cores are busy (a prototype) | It ignored the workers' memory, and a burst with it cost 9 to 16% more. Five tests of the scheduler failed, by their counts of controls. |
| Only the replicates that earlier recordings needed | Not built. In one burst, about 45 scenarios needed replicates 4 to 11, so it would save little there, and a new leader would know nothing. |
| **Chosen:** the prototype, within 5.5% of each worker's memory, and only while no rehearsal is unfinished | Below. The five tests are unchanged: their workers report no memory, and so get no later controls. New tests cover those that do. |

A stored control of `busy` at the reference size has 3.3 to 15 MB with its log; the mean of 17 scenarios is 4.8. The leader assumes 160 bytes for each host. Such controls get a third of the cache, or 11.7% of the memory, and
must fit for two recordings. A wrong estimate costs only idle CPU time, because they replace no other controls beyond that third. A fleet whose controls take under 0.1 s gets none.

## Measurements

These are emulated, once each: 16 workers of 8 cores, 4,000 hosts, and runs that hold their cores for 32 times their CPU time. That is about eight times slower than the real burst.
The load is `twin bench load --mode burst --bursts 3 --profile busy --seed 5309`, whose first snapshot is not warmed.

| | Before | After |
|---|---|---|
| The first burst, in s | 68.0 | 68.3 |
| The two on warmed recordings | 65.0, 53.9 | 55.7, 44.4 |
| Their warming | 6.3, 7.8 | 28.5, 23.6 |
| Median wait of all 60 changes; of the fleet-wide ones | 23.7; 52.9 | 19.0; 42.2 |
| Full runs of rehearsals; of prewarming | 9,323; 679 | 8,214; 3,808 |

The work moves and grows: a recording gets about 1,400 further controls, or 500 core-seconds at the reference size, of which a burst uses 550. It becomes current that much later.

## What stands in the way

The candidates of two fleet-wide changes alone take over 600 core-seconds, or 5 s of 128 cores, and the later of them arrives up to 5 s into the burst. A p99 of 5 s needs cheaper runs or fewer exact pairs.
