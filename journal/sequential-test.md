# One sequential test

[A cheaper verdict rule](shared-evidence.md) has since replaced the statistic and the shortcut.

## Problem

The rule of model version 4 was tuned on changes that were labelled by construction. Against an oracle of 32 paired replicates it passed 19 of 296
harmful random changes, and on independent fleets it blocked 9 to 26% of harmless ones. Its allowances were the cause: 29 of 343 edits that
were blocked on ten services passed on eleven, a placebo that was itself an outage excused an outage, and an inert push excused a push that destroyed every host.

## Options

Measured on the old model, on 725,000 recorded pairs:

| Rule | Harmful passed | Pairs per harmless change |
|---|---|---|
| Scores, placebos and backgrounds | 4.7% | |
| A t-test with load jitter, nominating in three pairs | 1.9% | 209 |
| Betting on violations | 3.6% | 74 |
| Compressed scores with a variance floor (chosen) | 1.8% | 68 |
| The same, failing at once on ten margins | 1.2%, but it blocked 11 to 24% of harmless changes | 67 |

On the new model I recorded up to 24 replicates of every scenario with a nomination, for 1,134 harmful, 3,329 harmless and 3,022 common-sense
changes (model-labelled; seeds 232 to 263 and 400 to 495), and replayed variants offline. A harmful change that was blocked has only its first failing
scenario recorded, so stricter variants look somewhat worse than they are. The replay rounds scores, so its counts are off by one from the real rule's.

| Variant | Harmful passed | Harmless blocked | Common sense blocked | Pairs in 56 scenarios |
|---|---|---|---|---|
| As measured on the old model | 34 | 2 | 106 | 64 |
| No extrapolation from two pairs | 29 | 2 | 110 | 64 |
| **And a changed service is dropped at S < n - 2** | 21 | 2 | 111 | 65 |
| And thresholds that grow half as fast | 20 | 3 | 115 | 65 |
| And the mean of scores clipped at 16, instead of compressed ones | 19 | 4 | 121 | 64 |
| And nominating at 0.25 | 28 | 2 | 112 | 66 |
| And nominating in any pair up to the eighth | 28 | 2 | 110 | 65 |
| That, with slower growth for changed services, and always two pairs | 17 | 2 | 114 | 113 |
| The same with always four pairs | 16 | 2 | 116 | 224 |

Each "and" after the bold row is relative to that row. I expected nominating from one pair to be the main loss. It is not: more nominations raise every threshold, and
most of what remains is harm in a third of the replicates, or a race for the last spare that the candidate loses more often than it wins.

## What blocked common sense

The first version blocked 16 of 240 such changes, the second 88 of 1,950, and the third 110 of 3,022. Almost none was noise: the oracle saw the same.

| Blocked change | Wrong part | Fix |
|---|---|---|
| Added hosts, under a fault on 40% of a one-host service | Scenario: added hosts shared the fate of a recorded one | They are selected by the fraction |
| Added hosts, when a zone's processes hang | Scenario: two of four hosts trip the repair breaker for good | A fifth hangs at a time (`cohort`) |
| A lower cost, in `bad-value-1` | Scenario: `set` made the step larger, and also hid higher costs | Faults can `multiply` |
| A faster start, under a crashing value | Check: more boots fit into the same outage | Churn omits restarts during an outage of both runs, and injected ones |
| Any push to a hot service, during a fault | Check: the inert push in stages of 2% did not meet the fault | It has the change's stages, except in the fault-free scenario |
| Relief of a caller | Check: its callee sheds the traffic that now arrives | Restored traffic, up to the scenario's demand |
| Added hosts, whose membership pushes restart their callers | Nothing: each stage does restart them | None |
| A revert that frees hosts, or a timeout that lets calls through again | Nothing: the broken setting protected something | None |
| The fix of a start that never ends, in `rollback` | Nothing: that rollback does destroy the service | None; `suggested_accept` |

For the last one I tried excusing what an inert rollback does. It changed nothing, because the health gate stops the inert push after one stage.
The first form of restored traffic excused a tenfold load from cold caches, and half of a collapse. `caller-outage` first lost the hosts of 30 callers, and
`changed-load-ramp` doubled ten services. Both exhausted the spares, and caused 11 of 23 misses.

## Absolute limits

No pure function of one snapshot can block every sum of small steps and pass every small step. I first dropped the relative margin above 2% failed requests. That
blocked a start that is 10% slower wherever a scenario injects an outage, so only errors at saturation count now. Small steps of other keys can still add up, until one of them crosses a threshold.

## Cost

On the reference `busy` fleet, a harmless fleet-wide change takes 141 pairs. On a tenth of that fleet, the strictest dropping saves 14 to 17% of the pairs, at 34 misses
instead of 21, so I kept the lenient one. A plainly harmful change needed 4 to 8 pairs in every scenario. With the fault-free shortcut it needs one, beside 4 to 8 that all scenarios share.
Comparing the runs and deciding take about 1% of the time of a harmful fleet-wide change.

`suggested_envelope` first tried five envelopes in turn: 2,949 runs on a small `busy` fleet where none passes. It now tries the narrowest first.
`suggested_accept` existed for 43 of 47 blocked changes; the others failed `rollout`. All 43 passed with it, and 39 on the snapshot of 15 minutes later.

## Result on new seeds

[docs/internals/accuracy.md](../docs/internals/accuracy.md) has the figures, measured once with the rule frozen. It passes 1.6% of harmful changes and blocks none of 2,335 harmless ones,
but blocks 3.8% of the common-sense ones. Reverts are 49 of those 80, and 24 of the reverts are the rollback of a fixed startup time. One fleet first ended
with a generated change that was out of range; I fixed the generator and ran that fleet again. Eight fleet-wide changes at 400,000 hosts did not finish in the 150 s that I gave each on eight cores.
