# Snapshot format 3: service ranges

## Problem

Format 2 had one topology for the fleet and telemetry ranges of about 4,000 services, so a worker could not load a part of a fleet.

## Design

A range has about 500 services or at most about 16,000 hosts, with its own topology chunks. Calls from other ranges are stored twice, and the server checks that the copies agree.

With five-minute chunks, the reference fleet would have had about 900. A chunk now spans 15 minutes. [Earlier measurements](snapshot-format.md) give the cost: a slide uploads 8.3% instead of 5.7%,
and 30 minutes would miss the target of 10%.

Pushes are in chunks with content-defined boundaries. Inside the manifest, as first planned, every stage of every rollout would store the whole committed config again.

## Result

The generated fleet of 40,000 hosts without service metrics, on a loaded machine. `OpenPacked` from memory on one core, 15 times in three alternating processes:

| | Format 2 | Format 3 |
|---|---|---|
| Ranges; chunks; MB | 1; 78; 33.7 | 12; 351; 34.1 |
| Opening, CPU ms: median (range) | 76 (50 to 81) | 49 (41 to 60) |

Two changes came with the format, and were not measured apart: a stored config skips the parser of users' files, and a chunk's names share one allocation.
The effect of the higher chunk count on distribution was not measured.

No worker came to open a part of a fleet ([why](divided-fleets.md)), so calls are stored once again. Ranges now bound the samples that a small worker holds while it loads.

## The time of `snapshot create`

It had risen by a fifth with format 3 and the more tolerant parser. These changes were measured only together: calls and config are read beside the telemetry,
on 20 parsers instead of 12; a parser predicts a row's host from the previous row's; the interval's detection and the samples' validation are parallel; and servers copy 32 chunks at once instead of 8.
On an idle 32-core machine, alternating, in seconds: 2.43, 2.46 and 2.88 before, and 2.22, 1.85 and 1.93 after. On another, 1.67, 1.41 and 1.49 for bc927a7, and 1.54, 1.48 and 2.21 after.
