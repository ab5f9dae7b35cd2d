# Each optimization's own gain

## Problem

Most speed changes of model version 7 were timed when they landed, on different code, and some only together. A later change can make an earlier one useless.

## Method

A variable turned off one optimization at a time in d1672dad; the appendix has the patch. `scripts/bench-burst ./twin 27182` ran on an idle machine with 32 cores, in three rounds of all variants.
That seed was not tuned on. The first round's host was contended, most of all in its first row. Without cones, each cone pair became an exact pair, and the rule stayed as it was.
Every run blocked the same one of the 16 harmless changes, and no answer failed the benchmark's checks.

| Turned off | Core-seconds | Longest wait in seconds | Median wait of one service | Cost relative to the first row, in rounds 2 and 3 |
|---|---|---|---|---|
| Nothing | 831, 694, 657 | 30, 22, 21 | 6.3, 2.3, 1.5 | |
| [Cones of narrow changes](cone-pairs.md) | 1,580, 1,541, 1,426 | 50, 48, 43 | 14, 14, 13 | 2.2, 2.2 |
| [Cones of wide changes](wide-changes.md) | 1,018, 916, 860 | 34, 29, 27 | 2.2, 1.4, 1.1 | 1.3, 1.3 |
| [Huge pages](step-roofline.md) | 771, 751, 654 | 26, 24, 20 | 3.0, 2.7, 1.8 | 1.08, 1.00 |
| [Forks](forks.md) | 764, 692, 637 | 27, 22, 20 | 3.3, 1.9, 1.7 | 1.00, 0.97 |
| [The express level](express-level.md) | 757, 661, 595 | 25, 21, 19 | 6.3, 3.8, 3.1 | 0.95, 0.91 |

Two commits that differ only in names and file boundaries took 542 to 638 and 531 to 607 core-seconds with seed 27183, in four runs each. So a difference under a tenth shows little.

The other changes have their own figures: [the rule](one-page-rule.md), [the reuse of runs](run-keys.md), which this mix of modelled keys hardly uses, and [each change to the step](step-roofline.md#each-change-by-itself).

## Decisions

- **Forks are deleted.** They gain nothing, and cost [a quarter of the memory](forks.md#removed).
- **The express level stays.** It costs 5 to 10% more CPU, and halves the wait of a change to one service.
- **Huge pages stay.** Their gain is within the noise here, but was 6 to 8% in paired runs, and they are 40 lines.
- **Wide cones stay,** with the stricter rule that followed this measurement, which gives up a part of their gain.

## Appendix: the patch

| Variant | Edit |
|---|---|
| Cones | `Evaluation.buildCone` returns nil for a cone that is wide, or that is narrow, unless it is isolated. |
| Huge pages | `twin worker` omits `hugepages.AdviseHeap`. |
| Forks | `run.findPrefix` returns at once. |
| Express level | A new rehearsal's `isExpress` is false. |
