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
