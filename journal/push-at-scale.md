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

Permits and closed stages are history and stay, with the values that they name.
