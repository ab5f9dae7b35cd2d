# Loading a snapshot on every machine

## Problem

With empty caches, 996 one-core machines needed 49 s to load a snapshot of 400,000 hosts ([many-machines.md](many-machines.md)).
A whole burst has 30 s, which leaves about 8 s for the load.

## Roofline

Measured with small programs on the one-core virtual machines, whose traffic passes through a user-space tunnel:

| For 340 MiB | Seconds |
|---|---|
| Forwarding along a chain of 12 machines, plain TCP | 8 to 10, with 2.4 to 5.2 of CPU on each |
| First touch of memory; with huge pages | 1.4 to 1.9; 1.1 to 1.4 |
| Writing one file; 4,385 files (both mostly first touch of the page cache) | 1.1 to 1.6; 1.6 to 2.5 |
| SHA-256; AES-GCM in one direction | 0.3; 0.1 |

One pair of machines moved 30 to 120 MB/s, and neither more connections nor another congestion control helped a slow pair reliably.
Four peers together gave 70 to 150 MB/s.

So bytes cost, and requests and files hardly do: the guess that a pack file and one stream were the remedy was wrong. The old worker
first touched 1.7 GiB and the page cache, and decoded for 9 s: 2.5 s for zstd and the differences, 2.7 s for the
model's summaries, 0.8 s for the topology, 0.7 s to resolve configs and 0.6 s to link services.

## Sending less

| Option | Finding |
|---|---|
| Fetch a chunk when a run reads it | Traced over all built-in scenarios with 4,385 chunks: a run touches 134 to 234 MB of them. |
| The same, with the records around recorded failures sent first (23 MB) | Light scenarios miss 240 chunks (34 MB), but the heavy ones, which decide the wait, 800 to 2,000 (up to 190 MB), each a round trip to busy parents. Summaries of all services would have to be sent too. Not built. |
| Fetch single records | Up to 37 MB more, in up to 149,000 round trips. Not built. |
| Round each host's share of the demand | An estimated quarter of the bytes, but a coarser model. Rejected. |

## Design

- Telemetry is read in its stored form ([snapshot-format.md](snapshot-format.md)).
- A chunk is allocated once, at its exact size, and that copy serves the children, the runs and the next window. It is verified once, not twice more from disk.
- The write to disk waits for a minute. That moves its cost out of the load and does not remove it.
- Chunks stay on the Go heap, where their lifetime and the memory limit need no new code, and are left out of the collector's headroom.
  Mapped files could be shared between workers, but a page that is read again from a damaged disk would reach a run unverified.
  A one-core machine has one active worker, so there is nothing to share where memory is scarce.
- Four stripes with four children per parent replace binary trees, in which half of the machines uploaded twice and the others never.
- The client announces a snapshot, and the servers hold a worker's request until the chunk arrives. Upload, replication and
  distribution then overlap.

## Results

100 one-core machines with one worker each, and three servers and a client of 8 cores. Seconds from "stored" until a worker reports the
snapshot; one run per row, all on one cluster. CPU is the median per machine from the start of the upload, with the tunnel and stolen time.

| 400,000 hosts | Upload | Median | Last | CPU | Resident MiB |
|---|---|---|---|---|---|
| Before | 13.8 | 36.9 | 44.5 | 27.2 | 1,714 |
| All but the announcement | 9.3 | 18.4 | 24.8 | 15.2 | 762 |
| With the announcement | 8.1 | 7.7 | 13.3 | 12.8 | 762 |
| The same, with 10 workers paused at a quarter of their download | 7.8 | 6.5 | 10.3 | 11.4 | 766 |
| The next window | 1.3 | 3.0 | 5.6 | 3.4 | 1,082 |

The second row was the first run on the new machines, so memory that earlier runs had touched may favor all others.
In the fourth, five workers started 5 s early and had a part of the chunks. The reference fleet went from 3.9 s (last: 4.3 s) to 1.0 s (1.7 s).

The estimate for the second row was 11 s. With all machines busy at once, the two that were inspected lost a third of their time to the hypervisor, and the download was
bound by CPU at about 35 MB/s. The stripes, the single copy and the collector's headroom were not timed by themselves.
The median meets the 8 s and the slowest machines do not; the scheduler gives tasks to those that have finished.
