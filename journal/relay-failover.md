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
