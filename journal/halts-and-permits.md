# Halts and permits

## Problem

A halt must reach 40,000 agents within 5 s, also without a ledger majority, and an agent that hears nothing must stop by itself.

## Design

Two independent mechanisms. The broadcast is fast: server, relay, agent, with no disk and no lock that rehearsals or presence
updates hold. The permit is safe: without a fresh one nothing is applied, so losing the whole broadcast costs 3 s.

- Agent to relay is length-delimited protobuf over TLS, with a stream number in each message. One HTTP/2 stream per host was
  not built: it needs several goroutines for each of 80,000 streams, and the protocol uses none of its features.
- A host sends each request on both of its streams, and the first reply counts. That doubles the requests, but a paused relay
  needs no failure detector.
- Confirmations and health are ledger entries, not leader memory, so a new leader needs nothing from the old one.
- Halts are not signed. An agent can therefore invent one. That fails safe, and is stated in the security page.

## Measurements

`twin bench halt --trials 1 --quiet-trials 15`, three runs of each column, alternating. 32 cores (AMD EPYC) run everything:
3 servers, 8 workers, 10 relays and 10 agent processes with 40,000 hosts. Seconds from before the start of the `twin halt`
process to the last host's record. Every halt reached every host.

| Condition | 100 hosts per connection (800 connections) | 1 host per connection (80,000) |
|---|---|---|
| Quiet, median | 0.06, 0.05, 0.05 | 0.44, 0.41, 0.35 |
| Quiet, worst | 0.10, 0.08, 0.09 | 0.53, 0.55, 0.46 |
| Saturated workers | 0.08, 0.12, 0.09 | 0.36, 0.30, 0.33 |
| Leader killed just before | 0.04, 0.05, 0.05 | 0.29, 0.41, 0.21 |
| No majority | 0.05, 0.05, 0.05 | 0.30, 0.37, 0.31 |
| Busiest relay killed | 0.06, 0.05, 0.04 | 0.57, 0.27, 0.29 |
| Busiest relay paused | 0.04, 0.05, 0.05 | 0.29, 0.44, 0.38 |
| 12,000 hosts restarting | 0.34, 0.40, 0.34 | 4.84, 4.32, 3.81 |

Sharing connections makes a halt look about eight times faster, so the right column is the one that resembles a fleet. Its
last row has almost no margin: both ends of 24,000 TLS handshakes run on a machine that is already about 80% busy over the
whole run. A real fleet spreads the client ends over its hosts. Session resumption would not help, because the agents restart.

## Seeded schedules

`TestSeededPushSchedulesAreSafeAndConverge` runs the production state machine, planner, permit logic and hosts over a network
that loses, delays, reorders and duplicates, with crashes, one-way cuts, pauses, clock jumps and delayed operator commands.
1,000 schedules (19,913 applies) found no violation. To learn what that is worth, nine bugs were planted, one at a time:

| Planted bug | Failing schedules of 40 |
|---|---|
| A permit does not expire | 32 |
| A reply to an earlier request is accepted | 21 |
| A resume clears halts that it does not name | 23 |
| The ledger starts a stage under a halt | 16 |
| Budgets are not summed over rollouts | 28 |
| Unconfirmed hosts are not charged | 10 |
| A host ignores the halts that it holds | 2 |
| An aborted rollout grants permits | 2 |
| A restart forgets halts | 0 |

The first version of the schedules missed the first bug entirely: hosts stepped so often that they had always replaced an old
request. Paused processes were added. The last bug needs every other holder of the halt to fail as well;
`TestHaltWithoutAMajoritySurvivesInTheAgentsAlone` arranges that with real processes, and fails with the bug planted.

## Many agents connecting at once

40,000 agents with a connection each never all connected to 20 one-core relays: every handshake got a share of the CPU, timed out
and was repeated. Two changes went in together (244eed0), and were not timed separately. A relay admits 128 handshakes per core at a
time, and an agent opens its second link 2 to 3 s after its first. Exponential backoff was rejected, because it would delay
a halt for a host that has just become reachable.

| Setting | Before | After |
|---|---|---|
| 20 one-core relays | Never all connected; a halt took 22.5 s | All connect; worst halt 4.8 s |
| 12,000 hosts restart on one machine, whose host withheld a quarter of the CPU; alternating runs | 4.85, 9.31, 5.80 s | 6.65, 6.38, 4.96 s |
| 13,200 of 44,000 hosts restart; 40 agent machines, 10 relays of 8 cores | Not measured | Worst of 4 halts: 1.27 s |

So the change ends the collapse, and gains nothing measurable on one saturated machine, where both versions miss the 5 s.

## Faults on one machine, before the change to heartbeats

`twin bench halt --hosts-per-connection 1`, three halts per fault, not repeated since: saturated workers 0.30 to 0.36 s, leader killed 0.21 to 0.41 s,
no ledger majority 0.30 to 0.37 s, and the busiest relay killed or paused 0.27 to 0.57 s.
