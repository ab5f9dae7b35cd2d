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

## Options measured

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
