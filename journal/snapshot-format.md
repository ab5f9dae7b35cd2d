# Snapshot chunks

## Problem

A snapshot is stored every 15 minutes, on a majority of servers, and is fetched by every worker. A
15-minute slide must upload under 10% of it, also when hosts join and leave. The new samples alone are 4.2%.

## Design

- Time blocks are absolute and samples lie on multiples of the interval, so old blocks keep their bytes.
- A service range ends where the hash of a service's name is a multiple of 512. A new service moves
  at most one boundary, where ranges of a fixed count would shift all later ones.
- A chunk holds only samples inside a host's membership, so a new host leaves earlier blocks unchanged.
- Membership and failures are relative to the window and change with every slide. They have their
  own small chunk, apart from host names and calls.
- Pending changes are in the manifest, so a derived snapshot is one new chunk.

## Options measured for format version 1

Generated reference fleet, a slide of 15 minutes that is not aligned to a block
(`go test ./internal/snapshot -run '^$' -bench Open`). Each row changes one thing from the first.

| Variant | Stored MB | Chunks | Slide uploads |
|---|---|---|---|
| 5-minute blocks, zigzag differences, low and high bytes apart (chosen) | 33.97 | 881 | 5.65% |
| 15-minute blocks | 32.18 | 305 | 8.32% |
| 30-minute blocks | 31.55 | 161 | 16.43% |
| Low and high bytes interleaved | 37.56 | 881 | 5.60% |
| Values instead of differences | 39.66 | 881 | 5.66% |

The partial blocks at both ends are uploaded again, which is why longer blocks lose. Fifteen minutes
meets the target with little room for changed topology chunks; five minutes costs 6% more storage.

With 400,000 hosts the snapshot is 340 MB in 4,385 chunks, and a slide is 5.52%. Opening from memory
on 32 quiet cores takes 83 to 104 ms for the reference fleet and 705 to 724 ms for 400,000 hosts.
Against a real cluster, a slide uploaded 1,964,886 of 34,945,040 bytes (5.6%).

## Cost

A digest covers the compressed bytes, so stores and peers verify a chunk without decoding it. In
exchange, a zstd library that compresses differently gives the same directory a new ID. Stored
snapshots are unaffected.

## Format version 2

Every worker decoded all 288 million samples of 400,000 hosts and kept them, although a run reads 1 to 5% of the rows (4 to 15% of the
records of one service and five minutes). A version 1 chunk can only be decoded whole, and even `no-fault` touches chunks that hold 40% of the bytes.

Version 2 packs each host's samples of a block as offsets from their minimum, in as many bits as the largest needs. A record can be
unpacked alone, so the stored bytes are also the form in memory. Ranges are eight times as long: 881 chunks for 4,385.

The expectation was that this would be 10% larger than zstd. It was 3.5% smaller, because the width is per host:

| Data | Version 1 | Version 2 |
|---|---|---|
| Generated, 400,000 hosts, whole snapshot | 346.9 MB | 334.7 MB, and 338.1 MB with summaries |
| Google 2011 trace (1,600 VMs), taken as 30 s samples; bits per sample | 10.9 | 10.2 |
| The same in whole percents | 5.9 | 3.5 |
| The same trace at its real 5 minutes, so one sample per block | 12.9 | 14.6 |
| That in whole percents | 9.0 | 10.2 |

Opening and `model.Prepare` at 400,000 hosts, on one core of a shared machine, one run each. Each row adds to the one before, and the
rows after the first leave out 0.3 s of SHA-256.

| Change | Seconds | Live MiB | Heap obtained, MiB |
|---|---|---|---|
| Version 1 | 9.1 | 1,279 | |
| Packed telemetry; 4 bytes per service and sample for 16, and 32 per span's envelopes for 64 | 5.3 | 698 | 895 |
| Config resolution and the call graph with few allocations | 5.1 | 690 | 726 |
| Stored summaries for 64 or more hosts | 3.0 | 694 | 730 |

The machine's load varied. Alternated and with SHA-256, version 1 took 7.5, 7.6 and 6.9 s, and the last row 3.9, 4.1 and 3.2 s.
A slide still uploads 5.5% at both sizes.

Summaries are stored only for hosts of equal capacity. The model normalizes capacities over the whole window, so a weighted sum would change
in old blocks when a host joins. For the 27,500 services of up to four hosts, a summary would be as large as the samples.

The recording digest seeds the random numbers, and was the digest of the version 1 chunks. `snapshot.New` still computes those chunks
and discards them. In exchange, all 50 built-in scenarios on the reference fleet have the trace digests of the previous release.

## What a worker trusts

Nothing compared the stored summaries with the samples. `snapshot.New` derives one from the other, and the digests cover both, so only
another writer could make them differ. But the API accepts any operator's chunks, and too low a maximum would let the model skip a
saturated host: a wrong verdict, without an error. The server now checks every chunk before it stores a snapshot. That takes 2 core-seconds at
400,000 hosts, once; on every worker it would undo what the summaries gain. Snapshots stored earlier have an older model version, and run no more.

`recording_digest` stays unchecked. Its only use is the seed, any seed gives a valid sample, and no cache or verdict is keyed by it.
A check would also depend on the zstd library's version.
