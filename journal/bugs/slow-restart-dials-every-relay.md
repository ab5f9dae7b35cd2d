- Second fix: An agent cannot tell a slow relay from a silent one, but it can tell that it is slow itself. A search waits, for at most 6 s, while over 16 goroutines per core are runnable.
- [The admission of all handshakes](../connection-admission.md) has since replaced that wait.
- Tests: `TestSearchEndsWhenARegularLinkOpens`, `TestHandshakeWaitsForTheBacklogButNotForever`.
- Cost: a saturated agent whose two relays really are silent finds a third one later. The condition `site-lost` with 6,000 agents took 2.7 s before and after.

4,000 stand-ins that restart on two cores of a heavily loaded machine, alternating, by [the earlier method](../halt-packets.md#restarts-on-a-saturated-cpu). 8,000 dials are necessary.

| Code | Seconds until the last record | Dials |
|---|---|---|
| 0.4.0 | 4.3, 5.0, 7.4 | 8,061, 8,469, 13,229 |
| Before the second fix | 4.7, 5.5, 8.5 | 9,184, 11,483, 17,235 |
| With it | 5.0, 4.6, 5.3 | 8,427, 8,025, 9,723 |

The remaining time is that of 4,000 handshakes on two cores. In an earlier series with 4,500, without a network namespace for each run, both variants once missed hosts.
