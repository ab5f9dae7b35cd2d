# Admission and failover of client requests

## Bounding the queue

One flooding submitter must be refused while the others are not. A single bound refuses everyone. A fixed bound per submitter
plus a total needs two settings, and still fills up under four floods. The chosen rule is the dynamic threshold of
shared-memory switches: admit while the submitter's count is below a third of the *free* capacity. One flood settles at a
quarter of the capacity, and n floods leave 3/(n+3) of it free. These alternatives were reasoned about, not built.

In virtual time (`TestOverloadRefusesOnlyTheFloodAndKeepsThroughput`), a submitter at five times capacity for 300 s leaves
throughput above 90% of capacity and the queue at 257 or fewer, and no other submitter is refused.

On real processes (400 hosts, 4 cores of a shared machine, one run of 45 s), a flood at five times capacity got 246 verdicts
a second, against 244 when draining a short backlog. The queue stayed at 256, and five rehearsals of another submitter took
0.13 to 0.18 s. The leader's resident memory still rose from 107 to 127 MiB while the queue was full; see the next section.

A retry of an accepted submission must not be refused by a queue that the submission itself filled. So the rehearsal ID is
a hash of the submitter and the idempotency key, and the server looks it up before admission.

## Memory under a long flood

Anonymous resident memory in MiB, on 4 cores of a shared machine, one run each. On 400 hosts, 10 minutes at 5.5 times
capacity saved 97,000 verdicts. The workers stayed between 20 and 26. The servers rose quickly for 106 s, and then by about 1 a
minute, followers as well as the leader. Followers have no queue, and a follower's Go heap was 5 MB, so the growth was
outside the Go heap, where Pebble keeps its memtables and block cache.

Cutting that cache from 128 to 34 MiB did not change the slope within 5 minutes, probably because even that cache was not
yet full. So the flood was repeated with default settings on 30 hosts, which saves 690 verdicts a second, at 5.5 times capacity:

| Minute | 1 | 5 | 10 | 15 | 20 | 22 | 25 | 28 | 31 | 34 |
|---|---|---|---|---|---|---|---|---|---|---|
| Leader | 91 | 128 | 161 | 186 | 198 | 200 | 201 | 202 | 206 | 206 |
| A follower | 52 | 79 | 109 | 130 | 149 | 158 | 158 | 162 | 162 | 162 |
| A worker | 15 | 14 | 14 | 14 | 15 | 16 | 14 | 14 | 14 | 15 |

The followers stop at the cache's 128 MiB plus about 30. From minute 22 to 34, over about half a million of the 1.4 million ledger
entries, they gained 4 MiB and the leader 6, against 6 a minute before. So there was no leak to fix. The cache stays at its size,
because the bound is far below the 1 GiB that a server may use.

## `--no-reuse` across a leader change

Such a rehearsal's verdicts usually exist already, so the verdict table cannot say which scenarios it has executed. Kept as
soft state, that progress would make verdicts that a client has seen disappear after an election. Each execution is
therefore recorded in the ledger, in the same command that compares the verdict.

## Noticing a silent server

A long poll on a powered-off leader would wait for TCP's timeouts. Clients and forwarding servers send an HTTP/2 ping after
0.4 s of silence and give up 1.4 s later. A false alarm costs one retry.

The wait for a rehearsal that takes 0.23 s without a fault (400 hosts, three servers, four workers, busy shared machine), with
the fault injected right after submission:

| Fault | Wait |
|---|---|
| Leader paused with SIGSTOP | 1.83, 1.98, 2.08 s |
| Leader killed | 1.20, 1.47 s |
| Leader stopped with SIGTERM | 1.28 s |
| Worker paused | 1.60, 1.95, 2.08 s; gone from `twin status` after 1.38 to 1.50 s |
