# Checkpoints that stay divided

## Problem

The coordinator collected every shard's state and records, and copied the whole to two peers. At 400,000 hosts that is 150 to
280 MB, several times over in buffers, so no small worker could coordinate. A recovery sent every part out again over new links,
after a silence of 1.5 s, and repeated up to 2 s of work. The target on 200 machines is a stall of 1 s, until GVT has passed
its highest earlier value.

## Design

| Change | Reason |
|---|---|
| Each worker keeps its part, and copies it to the next two in segments of 1 MiB | No worker holds more than three parts of a checkpoint. Only a lost shard's part moves in a recovery. |
| The coordinator's links outlive an attempt | A recovery needs none of its 199 handshakes, and no peer loads the model again. |
| The interval and a probe's timeout fall with the square root of the worker count | The failure rate grows with that count. The constants were set by the target and not tuned. |
| Probes only while a round is late, timed from the answers of three quarters of the peers | Heartbeats of 50 ms on 30 links would cost a quarter of a core on these machines, and would take a pause of the coordinator for a failure. |

These came together, and were not measured apart. Three adjacent failures between two checkpoints now restart a run from step 0.

## A wrong guess: returning to GVT is cheap

A checkpoint first rolled every shard back to GVT. That is waste, which uses up credits. A shard without credits advances one
step a round, the others run 32 ahead, and the next checkpoint takes their credits too. With a checkpoint every tenth round, a
quiet test model took 3,661 rounds instead of 425, and on 200 machines the storm ended in lockstep, with 1,091 to 1,811 rounds.

The shards now stop at the end of their window, which is the same for all, and wait for GVT. That model takes 730 rounds. Over
twelve other models, such checkpoints add 0 to 51% to the rounds and under 2% to the work.

## What a checkpoint costs

On one-core VMs, a checkpoint of 13 MB a worker stopped the run for about 0.5 s. At 4 MiB/s, three of them took the heaviest
control of 400,000 hosts on 8 machines from 11.9 to 14.3 s (single runs; a bug made those nodes refuse the copies). The limit is
now 1 MiB/s, so a run of ten seconds takes at most one.

## The storm

`twin bench storm` on 200 one-core VMs, whose empty round took 16 to 22 ms. One process was killed and one frozen, 4 s apart, during
the storm. All digests equal the sequential engine's, and no live worker was suspected.

| Design | Faults | Longest stall, s | Work that commits | Rounds | Seconds |
|---|---|---|---|---|---|
| Rolling back to GVT every 0.28 s (61d7e29) | None | 0.33, 0.40, 0.22 | 79 to 80% | 1,091 to 1,140 | 40, 37, 24 |
| | Both | 1.05, 0.93, 1.17 | 79 to 80% | 1,346 to 1,811 | 50, 43, 52 |
| At the window's end every 0.2 s; probes after 60 ms instead of 100 (8743a43) | None | 0.37 (one run) | 85% | 610 | 26 |
| | Both | 0.99, 0.91, 0.82 | 86% | 585 to 669 | 26, 24, 25 |

Two more runs of the first design reached a time limit of 40 s and have no digest. Detecting the frozen process took about 0.35 s.

The short stall has a price. With a checkpoint every 2 s or more, the storm took 13 to 16 s for 519 rounds, on other VMs and an earlier
model. A round now takes about 40 ms instead of 27, probably because the one-core coordinator receives 1,000 reports a second.
`--checkpoint-interval` trades one for the other. Carrying completion in the frames' flags would remove the reports; it was not built.
