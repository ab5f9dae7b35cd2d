# Fleets larger than a worker

## Problem

A fleet of 400,000 hosts, 30,000 services and 600,000 calls was to rehearse on workers of 600 MiB. A worker held:

| Data | MiB | Now |
|---|---|---|
| Packed samples and their index | 340 | On disk, by service |
| Telemetry in columns | 880 | Only the worker's shard, on disk; a run holds 16 KiB a block |
| Recorded spans | 86 | On disk |
| Hosts, calls and configs | 200 | Unchanged |
| A shard of eight: wiring, state and records | 40 to 55 | Unchanged |
| Its boundary log | 48 | On disk |
| A result, of which a verdict needs two | up to 210 in a collapse | On disk; built one shard at a time |

## Options

1. **Shards of consecutive service ranges, and a worker that downloads only its own.** Snapshot format 3 was made for this, and it
   was not built. Blocks group services of similar size and load across the fleet, and every worker needs a summary of every
   service's samples: for its callers' parameters, for scenarios and for verdicts. Workers would have to exchange those, or the
   snapshot would store them, which by estimate takes a slide's upload from 8% to 12%. So each worker downloads all 348 MB to disk
   and reads them once. `OpenPart` and each range's copy of its callers are deleted.
2. **Mapped files, with pages released behind the run.** Linux maps 64 KiB around each fault, and a fleet has thousands of
   arrays, so by estimate a third would stay resident. Explicit reads (**chosen**) make the resident size that of the heap.
3. **Dividing the topology.** Every shard has a replica of the platform, whose faults and rollouts select among all hosts, and every
   worker compiles scenarios and judges. Not built. The topology is 0.5 KiB a host, so this fleet is about the
   largest that such workers can rehearse.

Runs of all tasks would otherwise overlap on each worker, so a run takes its workers exclusively, in address order.

## What went wrong

- The results stayed in memory once records had become five times smaller. A harmful fleet-wide change then took the coordinator to 757 MiB.
- A rehearsal waited behind the prewarming of all seven other workers, for each of its runs. The wait is now by priority.
- The leader took a worker that waits for its peers for a slow one, and left it out of other tasks' peers. Groups then overlapped,
  and one scenario had no verdict after 4 minutes on 16 machines. Such waits no longer count as busy time.
- One machine that also prewarmed a control slowed every round of another worker's run. Hosted shards now pause less urgent runs.
- Moving a shard lost the boundary logs of a control, and with them its candidate's predictions. Such a run now moves shards only
  for a gain of two thirds.

## Result

Ten one-core workers of 600 MiB on a loaded machine, at commit 8786b40, once. One worker was killed after 60 s and one frozen after 90.
The safe change passed 50 scenarios in 473 s and 1,852 core-seconds. `cpu_cost` times 1.6 for all services failed `restart-storm`
in 295 s. All 102 digests equal the sequential engine's, which took 855 and 521 core-seconds.

The nine workers that remained had a peak resident size (`VmHWM`) of 558 to 580 MiB, and none refused work. In another run of the collapse the
live heap reached 462 MiB, where 480 sheds work, so the margin is thin. The page cache of the temporary files is not in these figures, and
no run had a control group's limit or a slow disk. Scans and explanations of a divided fleet were not tried.

## Fleet-wide changes with cone pairs

400,000 hosts with seed 41 and the platform rates of 40,000, on one-core workers of 600 MiB. Each row is one run on a machine with a load average of 35 to 85, and adds to the row above.
The change multiplies `cpu_cost` of all services by 0.99, under `zone-loss-2`. Its first cones have about 2,400 services.

| Code | Workers | Result | Core-seconds | Tasks or shards aborted at the memory limit | Peak resident MiB |
|---|---|---|---|---|---|
| No separate task for a pair's control | 8 | None after 277 s, when I canceled it | | 15 tasks | 631 to 683 |
| Logs and their request indexes in a file | 8 | Pass in 198 s | 722 | 1 shard | 567 to 663 |
| A cone of 2% of the services takes its worker's exclusive slot | 8 | Pass in 245 s | 577 | None | 560 to 591 |
| The same, with one worker killed after 60 s and one frozen after 90 | 16 | Pass in 410 s | 872 | None | 549 to 601 |

Before the first row, a factor of 1.01 failed `zone-loss-1` on exact pairs alone in 246 s. Of its 30 full runs, 13 were controls in tasks of their own, whose results no other worker could fetch.
A mapped file would have needed no change to the log's readers, but its reads have no checksum.

Five minutes are still missed with failures. What stands in the way:

- A log in a file still has about 25 MB in the heap, for its services' parameters and locations. A worker evicts above 390 MiB of live heap, which any cone or shard reaches. So the
  boundaries were executed again for each batch of cones, and on each worker that got one.
- The first four pairs execute without logs, and then again as boundaries.
- A prewarmed control is executed again if its pair goes to another worker.
