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

## A mesh in place of the trees

With 20 of 200 machines losing power, a burst took 35 to 40 s, about 20 s of it for loading. I sampled `/proc/stat` on 40 new machines, from the start of the upload
until each had loaded the snapshot. Medians in seconds, one run each, on different clusters:

| | User | System | Tunnel and other processes | Stolen | Idle | Most uploaded, in snapshots |
|---|---|---|---|---|---|---|
| Trees | 3.9 | 4.4 | 3.4 | 1.5 | 4.1 | 2.0 |
| Mesh | 3.8 | 4.2 | 2.6 | 1.6 | 0.6 | 1.4 |

A machine needed all four stripes, so it advanced at the rate of the slowest of all its ancestors. Some machines were parents in two trees, and a failed
parent gave its children to the next one. On 200 machines with that fault, the median idle time was 4.9 s and the longest 15 s. In the mesh they are 0.7 and 3.0 s, so
the load is now bound by one core's work.

Alternating on 40 machines, 3a8ed1f against ff5a53f, in seconds from the **start** of the upload. The first mesh run had the new machines, whose memory is slower to touch.

| | Trees | Mesh |
|---|---|---|
| Upload ended | 4.9, 4.0, 4.6 | 5.2, 6.3, 6.4 |
| Median machine loaded | 14.1, 13.1, 12.4 | 12.5, 10.6, 10.3 |
| Last machine loaded | 17.5, 15.0, 14.5 | 16.0, 13.0, 12.4 |
| 200 machines, of which 20 lose power, one run: upload; median; last | 6.7; 17.9; 25.4 | 7.7; 13.3; 16.9 |

The upload is 1 to 2 s slower. The servers now send all seeds' copies during it, and check the summaries; I did not separate the two. A wait that
counts from the end of the upload is shorter by that much, without a gain for the user.

### Memory

The first touch of memory cost 8 s per machine, and half of that fell into the first runs, where the heap grew from 770 to 1,650 MiB. A collection takes only 0.1 s, because the
tables have no pointers. Without headroom for them, and with one reused report in the control's summary, the mean is 1,150 MiB. That is on 200 machines, not 40, so each also had fewer runs; the time gained was not measured by itself.

### Not kept, or not built

| Idea | Finding |
|---|---|
| Samples on demand, after a part that every run needs | That part would be 90 to 130 MB, because a small service's summaries are as large as its samples. The longest runs would fetch about as much again, in round trips to busy cores. The download now ends 0 to 3 s after the upload, which bounds the gain. Estimated, not built. |
| Decode during the download | The core is idle for under 1 s. Not built. |
| Load on fewer machines | The burst keeps all 180 cores busy for 4 to 7 s. Not built. |
| Transparent huge pages, by `madvise` on the future heap | On a long-running machine, system time rose from 1.1 to 6.2 s: it seems that the hypervisor reclaims exactly the free huge pages. User time did not change. One run. |
| Profile-guided optimization | `Prepare` 2.1 to 2.4 s, a control 4.8 to 5.0 s, a fleet-wide run 7.1 to 6.1 s: within the noise of the shared machine. One run. |
| Touch 1.1 GiB when the worker starts | An estimated 5 s, but only for a worker's first snapshot, and every idle or standby worker would hold that memory. Not built. |

Decoding takes 4 to 5 s, a third of it for first touches. Its profile is flat: no line has over 6%.
