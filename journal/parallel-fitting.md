# Fitting in parallel

## Problem

The rounds of a fit ran in series. On 496 one-core workers, 14 versions kept the cores 8% busy. One that took 83 s had three rounds of all scenarios, of about 24 s each, and five rounds of probes.
Each round of all scenarios waited for a full run in a surge.

Of 20 first versions at the reference size, 7 were narrowed. The first rounds cost about two thirds of the candidates' CPU time, so 32 cores can gain little.
The verdict with the objection often ends last, because harm near the margin needs all 32 pairs.

## Design

- `fitting.ListProbableRequests` repeats `Fit` with assumed results for the missing verdicts, and sums the probability of each. A heartbeat carries the mean of each verdict's latest look, which predicts its result and the next step.
- The scheduler queues those verdicts below `batch`, so a worker pauses them for any other run. They start by the rule of speculative pairs. A submitter with a backlog and a divided fleet get none.
- The leader keeps their results in memory, and saves one only when a round requests it. Otherwise a failure of a candidate that the fit never chose could close a gate, depending on timing. A new leader loses only time.
- `Fit` omits what cannot alter its result, and the leader cancels it:

| Known | Omitted |
|---|---|
| One objection to a probe, where only its existence matters | The other probes |
| A deployed objection to an envelope | Its staged scenarios |
| Three deployed failures with the highest possible mean | The scenarios with higher digests. Over 20 services start with the three lowest. |
| Over 20 services have an objection at the last CPU step, and none without CPU | The rest of that round |

`TestOmittedVerdictsAlterNoFit` compares that with the complete fit on random verdicts in random order; 1,500 seeds passed once.

## Options

Summed waits, one run each, on seed 11. **Emulated** is 16 workers of 8 cores on 300 services, where each run holds its core for 16 times its CPU time. All digests are equal.

| Option | 14 versions, emulated | 12 at the reference size, 32 cores |
|---|---|---|
| Rounds in series | 110 s; 3,510 core-seconds | 39.1 s; 634 |
| Only probes are speculative | 84 s; 3,810 | 33.3 s; 663 |
| Also all scenarios, from a probability of 0.5 | 80 s; 4,170 | |
| From 0.3, ranked below probes of equal probability: chosen | 79 s; 4,240 | 32.9 s; 702 |

On a loaded machine, all scenarios from 0.15 and without that rank cost 1.8 times the core-seconds, and gained 16%. Up to six candidates then competed with the probes for the same holders.
Two options were rejected without a measurement. A prediction only after each round cannot overlap the first one. The submitter's own priority would let a speculative full run delay needed ones of that priority.

## Result

`twin bench load --mode versions --profile busy`, on new seeds. In the first two rows, "before" is the same build with the prediction and the omissions disabled, on an idle machine.

| Load | Before | After | Core-seconds |
|---|---|---|---|
| 14 versions, emulated, side by side | 124, 124, 126 s | 75, 76, 78 s | 4,070; 4,710 |
| 8 versions at the reference size on 32 cores | 41.9, 42.7 s | 35.0, 36.2, 36.3 s | 960; 940 |
| 20 versions, emulated on a loaded machine: 60fe4f96, and all work up to 47f0b798 | 100, 100, 109 s | 66, 66, 73 s | 2,540; 3,190 |
| A fleet-wide change whose stages are fitted, emulated once: the wait after its first round | 7.0 s | 1.4 s | Not comparable |
| A local flag for all of 300 services, once | 108 core-seconds | 87 | |

The leader needs up to a fifth more CPU on 32 cores. The last row of the omissions was not timed; in one trace, the round that it ends took 18 of a flag's 30 s.
Twelve versions had the digests of a serial fit while the leader and the busiest worker were paused or killed every few seconds.
`scripts/bench-flood`, at 4,000 hosts on four shared cores, gave ratios of 1.7, 1.9 and 1.6 before, and 1.1, 1.8 and 2.7 after. Its waits under the flood were 0.63 to 0.73 s, and 0.50 to 0.76 s.

## What stands in the way

The target was 0.4 of 60fe4f96, and the result is 0.66.

- Versions that need no fit took 40 of that release's 100 s, and have a single round. A fitted one now waits about twice as long as they do.
- On 32 cores, the CPU time alone is 29 of the 36 s. The first round cannot end at its first objection: any other verdict may become a probe, and so alter the envelope.
- The probes of all candidates need the same holder of their scenario, and speculative tasks add no holder.
- A local rehearsal, an incident's bakes, the narrowing at a stage and `twin suggest` still try one candidate at a time.
