# The live push on a full-size, old fleet

## Problem

With 100 managed keys on 40,000 hosts, a stage reached no host. A start makes all hosts report, and retry every 3 s: in 25 s, all 83,788 replies left the relays expired.
A write takes four answers (permit and confirmation, each through two relays) and two or three commits. That was about 8 ms of a server's time, against 0.35 ms at the cost of one key.

## Changes

Single runs on 8 cores, with 40,000 stand-ins, 100 keys and a stage of 4,000.

| Change | Until the stage | Stage |
|---|---|---|
| None | 68 s | No host after 25 s |
| A. The relay serves the hosts of stages first, then the newest; drops what is superseded or 2 s old; sizes batches for 0.5 s | 65 s | 21 s |
| B. Each field of 256 bytes or more is stored once, by digest | 62 s | No host |
| C. Agents back off after a second expiry | 56 s | 51 hosts |
| D. Invitations and equal targets are not planned twice | 42 s | No host |
| A and B | 50 s | 14 s |
| All | 33 s | 10 s; rollback 13 s |

Only A ends the collapse. Excluding the time in a queue from a permit's 3 s was rejected, because an agent cannot verify it.

C as first written could delay the request that carries a halt across a partition, and the reports to a restored ledger. Those now end the backoff.

## Deleting shared values

With B, every superseded config of a host would have stayed in the ledger. The ledger therefore counts references: a record lists the digests that it needs, and a value
exists from its first reference to its last. A command that names a deleted value is refused, and encoded again.
A sweep in the background was rejected: a report that was encoded before the sweep could commit after it, and its record would then never load.

Closed stages are history and stay, with the values that they name. [Later work](push-costs.md) lets permits expire, and has newer figures.

## The cost of a request

Requests still carry all managed keys. Three changes make that cheaper without a new format, so agents of 0.5.0 stay compatible.

- A relay passes the reported values on as encoded bytes. A server decodes each distinct report once, outside the store's mutex.
- The agent's write and several operations on sets of paths were quadratic in the keys.
- The hosts of a service share the results of planning, by the identity of immutable slices (`plan/memo.go`).

Together they halve the stage and the rollback; [the manual](../docs/internals/performance.md#rollouts-and-halts) has the figures.
A start still commits a record for each host, and that is most of what remains.

200 small rollouts that are each read once a second end after 99 s, and after 94 s without readers (single runs on a loaded machine).

With 44,000 stand-ins and 100 keys, a stage whose leader was killed ended after 4.6 s. Halts in a stage, and 0, 1 and 3 s after a restart of all servers, reached all hosts in 0.1 to 0.2 s.

## 470,000 instances

Single runs with 517,000 stand-ins (100 on a connection), 4 relays, 3 servers and a worker, all on the same 8 cores. Those do not hold such a fleet: they were saturated throughout.

- **Agents that started at once never all connected** ([since fixed](connection-admission.md)). After 300 s, relays and agents still spent most of their time on TLS handshakes, and relays kept resending all presences.
  Two changes did not end that within 60 s, and were dropped: a relay that serves the newest socket first and delays handshakes while saturated, and an agent that keeps its dial slots while saturated.
- Started a tenth at a time, with `GOMAXPROCS=3` and a health check every 10 s, all connect within 110 s. Their first reports then keep the servers busy for minutes.
- A fleet-wide start was not admitted within 400 s: its rehearsal had not ended after 300 core-seconds.
- A change of 20 services got its first stage 51 and 55 s after its start. That had 350 and 351 of about 2,850 hosts, although its budget was 4,000; the cause is unknown. They applied it within 4 and 7 s.
- All 517,000 logged a halt within 1.5 s of the command. In another run, `/v1/status` named no leader within the driver's timeout after a halt.
- With the leader killed, a revert's stage started after 87 s, with 350 of the 351 hosts. The script waited for all 351, and had not seen them after 150 s.

### On separate machines

Three servers of 8 cores, four relays on 8 cores, 470,000 stand-ins (100 on a connection) on 12 cores, and a worker of 8. The key is inert, the policy has one scenario, and each stage has a tenth of the hosts and a bake of 1 s. Each column is one run.

| | f74cd39e | 87607e67 |
|---|---|---|
| All agents connect | 22 s | 9 s |
| From the start to its first stage; that stage | 137 s; 10 s | 126 s; 7 s |
| A halt reaches the last host; all have confirmed it | 0.7 s; 13 s | 0.4 s; 5.4 s |
| The other nine stages, after the resume | **20 hosts a second,** stopped after six minutes | 320 s, with the leader killed at 188,000 hosts |
| The revert | | 160 s, of which the command took 30 |
| Peak memory of a relay; of a server | 4.1 GiB and growing; 6.9 GiB | 1.3 GiB; 7.5 GiB |

In the first run, the halt changed every host's presence. 1,200 readers of each relay then waited for one mutex, agents timed out and dialed again, and `twin status` held the leader's presences for a second.
[The relays](connection-admission.md) and [the leader](push-costs.md) both changed before the second run, so neither gain is known by itself. In that run, each agent process logged exactly two writes for each of its hosts.

Left: two minutes for a start, about 25 s between stages of 7 s, and 680,000 expired permits for 940,000 writes.
