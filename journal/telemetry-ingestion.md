# Reading telemetry

## Problem

`snapshot create` has 10 s for 29 million CSV rows (1.1 GB) in any order. The window (the last six
hours) and the interval are known only after the last row, and a file may cover days.

## Options

| Option | Outcome |
|---|---|
| Two passes: find the window, then fill the grid | Not built. It needs the least memory, but parses and inflates everything twice. |
| Sort the rows | Not built. Memory grows with the file. |
| One pass that keeps 8 bytes per row, in batches that are dropped once they are six hours older than the newest row | Chosen. |

One goroutine cuts the stream into 1 MiB blocks of whole records, and up to 12 parse them. A block
with a quote goes through `encoding/csv`; others are split in place. Samples then enter the grid
through an atomic maximum over (down, proximity to the grid time, CPU). A maximum is commutative, so
duplicates resolve the same in any order without sorting. Errors carry their block's number, so the
first bad line is reported however the parsers are scheduled. Parquet values are formatted as text
and use the same row parser: about 4 core-seconds more than CSV, and no second set of rules.

## Measurements

32 quiet cores (AMD EPYC), commit 8681fc4, 41,200 hosts, 29,099,528 rows, three runs each.
The four inputs gave the same snapshot ID.

| Command and input | Wall time (s) | Core-seconds | Peak MiB |
|---|---|---|---|
| `snapshot create`, CSV, three servers | 2.52, 2.18, 2.41 | 8.7 to 10.3 | 704 |
| `fleet validate`, CSV in time order | 1.53, 1.36, 1.42 | 9.7 to 10.4 | 683 |
| the same, rows shuffled | 2.08, 1.92, 2.35 | 16.8 to 23.1 | 688 |
| the same, gzip | 1.89, 1.89, 1.93 | 9.2 to 10.1 | 686 |
| the same, Parquet | 2.04, 1.96, 1.90 | 13.7 to 14.0 | 704 |
| CSV on 2 cores | 3.15, 2.71, 3.56 | 5.1 to 6.7 | 531 |
| 400,000 hosts, 11 GB of CSV | 16.6, 15.6, 14.8 | 131 to 155 | 4,722 |

The serial reader copies the stream three times; at an assumed 5 GB/s per copy its floor is about
0.7 s. The result is within about twice that and a quarter of the target, and ingestion is not on a
rehearsal's path, so I did not tune it further. A Parquet file with one row group is parsed on one core.

## Wrong guesses

- The interval was first each host's median gap. A test series with two NaNs in every four samples
  then got 180 s instead of 60 s: samples were lost and the report showed no gaps. It is now the median
  of the gaps under 1.5 times the lower quartile.
- I rewrote the four kinds of CSV input in 236 ways that spreadsheets and people save them. None
  was misread silently, but two ordinary forms with one column per host were rejected: upper-case
  column names and a column of remarks. Host names now match without case, and unknown columns are a
  warning. Spreadsheet day numbers gave "the interval is 3ms"; the message now names them. Dates that
  do not start with the year stay errors. Services or zones that differ only in case get a warning.

An unknown host in a row stays an error: skipping it would silently remove demand from a service.
