# Relay failover within the halt's 5 s

## Problem

An agent tried another relay only when a link ended, after 6 to 7.5 s of silence. Two faults broke promise 4:

- A relay that had lost every server still answered heartbeats, so its agents stayed for good. With two of four relays cut off, a halt missed a sixth of the hosts.
- When a site was lost, the agents with both relays there got a halt after 8 to 14 s. A second silent relay cost another dial timeout.

## Options

Only the last was built. The others' figures are estimates for 40,000 hosts and ten relays.

| Option | Why not |
|---|---|
| A link timeout of 3 s | Needs twice the heartbeats, and packets already bound a halt ([halt-packets.md](halt-packets.md)). |
| An isolated relay closes its links, or stops answering | While all servers are down, 80,000 links repeat their handshakes, and the relays lose the hosts' presence. |
| Replace each silent link at once | The loss of a third of the relays moves 27,000 links. Their handshakes compete with those of the 3,300 hosts that have no link. |
| A link to every relay while none works | An outage of the servers puts 40,000 links on each relay. |
| Leave a relay that lacks a leader | A halt that is sent into the minority of a partition would reach nobody. |
| **One fallback link while both regular links are silent or isolated** | |

A relay has three levels of isolation, because halts must work without a majority: an agent then prefers a relay with any server to one with none.
The agent names the levels that it refuses in its TLS hello, so a search during an outage costs the relays no key exchange.

The bound is 1.5 s to the next heartbeat, 0.5 s for each of two answers, and 1 s over which all other relays are dialed, plus one handshake.
A relay reports a rise of its isolation by itself, 1.25 s after the last announcement of a leader; a deposed leader can announce itself for 2 s more.

## A halt that only one side receives

A tester (a model) sent halts to the minority of a partition, and to one of four separated groups of servers. They stopped 13 and 18 of 52 hosts within 16 s,
although some of those had a link to the other side. An agent passed a halt upstream only in its next permit request, up to 90 s later, and a server took it only after a linearizable read.

| Option | Result |
|---|---|
| Every agent sends a request for each halt | 40,000 requests would compete with every broadcast. |
| The presence carries whole halts | Larger confirmations for every halt, and no gain with released agents. |
| Each relay repeats its halts to all servers | The copy, whose author is not authenticated, could commit before the original. |
| **A relay invites a host that confirms an unknown halt, and sends the halts of that request to all its servers** | No message in the usual case. |

A server then asks only its local replica. If that lags behind a resume, it broadcasts a cleared halt, which the next permit clears again.
In nine partitions of 5 servers and 7 relays, the last of the 52 hosts halted after at most 0.4 s. With a single host between the sides, the bound is 3 s
for its confirmation, and 3 s more if it is waiting for a permit.

## Measurements

`twin bench halt --hosts 12000 --services 900 --calls 9000 --hosts-per-connection 1 --conditions site-lost,no-majority,reconnecting --trials 1`,
on one machine of 32 cores, alternately. `site-lost` pauses the leader and four of ten relays as the halt is sent. Seconds until the last host's record:

| Condition | Before | After |
|---|---|---|
| `site-lost` | 14.09, 8.34, 8.49 | 2.75, 2.75, 2.67 |
| `no-majority` | 0.11, 0.08, 0.10 | 0.07, 0.09, 0.06 |
| `reconnecting` | 0.84, 0.72, 0.81 | 0.98, 0.87, 0.89 |

The restart is about 0.1 s slower in each pair. It follows `no-majority` in the same run; the cause was not traced.
With five of six relays silent, the last of 27 hosts halted after 3.2 s, and with five isolated after 2.0 s. Nothing was measured with delay or loss.
