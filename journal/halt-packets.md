# Halts are bound by packets

## Problem

With one host per connection, a halt took 0.68 s on relays of 8 cores, for only 8,800 small writes each, and up to 4.8 s on relays
of one core. Delay and loss had been measured only with shared connections.

All machines were virtual, with a user-space tunnel that moves about 30,000 packets a second in each direction on one thread, behind
a transmit queue of 2,000 packets. Their clocks agreed within tens of milliseconds.

## Diagnosis

Two relays with 8,000 hosts carry the load of ten with 40,000, and reproduced the 0.6 s. The relay's interface had dropped 82,813 of
696,000 outgoing packets, so the last hosts waited for retransmissions. One halt and its resume cost a link about eight packets, of
which one was urgent, and heartbeats cost two more each second. On one-core relays the first host heard of a halt after 0.43 s,
probably behind the previous resume.

## Changes

| Change | Packets |
|---|---|
| The agent alternates heartbeats between its links, and the relay's answer carries the acknowledgement | 2 to 1 a second on a link |
| Confirmations and resumes wait for the next heartbeat | 8 to 2 for a halt and its resume |
| First links before second links | Every host has the halt after half of the packets |

They were timed only together. Silence still ends a link after 6 s. Slower heartbeats were rejected, because they are how an agent finds
that a relay has rebooted, and how a rollout finds a dead host. The price is that confirmations appear up to 1.5 s late, and that a heartbeat has
3 s to arrive instead of 4: at 5% loss, 3 to 6 of 80,000 links were reconnecting at any time, against 0 or 1.

| Two relays; median and worst of 6 to 12 halts | 8 cores, 8,000 hosts | 1 core, 4,000 hosts |
|---|---|---|
| Before | 0.59, 0.68 s | 1.08, 1.37 s |
| After | 0.21, 0.28 s | 0.37, 0.50 s |
| With writes paced at 10 µs (not kept) | 0.24, 0.32 s | 0.29, 0.37 s |
| At 20 µs | 0.23, 0.26 s | 0.32, 0.41 s |
| At 35 µs | 0.24, 0.38 s | 0.37, 0.39 s |

Pacing at 35 µs ended the drops and gained nothing, presumably because they now hit only second links.

## Delay and loss

A halt crosses the network seven times: five for TCP, TLS and the request, then to the relay and to the agent. At 75 ms that is 0.53 s,
and the fan-out takes 0.2 s. At 5% loss, 100 of 40,000 hosts lose the packet on both links, and in one halt of five some host also loses
both retransmissions. Each takes at least a round trip, so **over TCP the p99 cannot be under 1 s on such a network.**

- A retransmission margin of 50 ms instead of 200, without doubling, took the median of 5 to 7 halts from 1.20 to 1.04 s on the 8-core
  relays, and from 1.33 to 1.09 s on the others.
- In 2 of 45 halts on the full fleet, no host had the halt after a second: the command had reached none of three servers in time.
  It now opens two connections to each.
- Blind copies in datagrams were not built. Each host would need about six, and one more copy for every host takes these relays
  over 0.1 s, so they would be no faster than retransmissions.

## Restarts

A handshake cost 2.9 ms for both ends on the loaded development machine, so 12,000 restarting stand-ins are bound by their few
machines' CPU. Session resumption would need tickets on disk, and would keep the key exchange. Dropping ML-KEM was rejected: it trades
confidentiality for time that real agents spread over their own hosts.

With 4,000 stand-ins on each 4-core machine, single halts took 3.7 s without loss, 5.9 s at 1% and 6.1 s at 5%, and 3.8, 5.2 and 5.8 s
after the changes above. The agent processes needed 1.3 to 2.0 s of that to start. A host whose first handshake was slow waited 2 to 3 s for its second
link, which then competed with those of all connected hosts. It now waits 1 to 2 s, and a connected host counts its delay from the relay's answer.

That change and the command's second connection were not measured across machines. On one machine, where the CPU is the limit, the restart
took 5.5, 3.0 and 3.0 s at 311e6e8, and 2.6, 3.5 and 3.3 s with all changes, alternating: no clear gain.

### Hedged dials

A host now opens its second link after 0.5 s without an answer, and dials again beside a handshake that has taken 2 s. The first
version of that was worse where the CPU is the limit. With 12,000 of 40,000 stand-ins restarting on one quiet machine of 32 cores,
the worst halt took 3.6, 5.0 and 4.6 s, against 2.2, 2.0 and 2.0 s at bc927a7, and the whole benchmark twice the CPU. The likely cause is that the extra dials
competed with the first ones. All dials of a process now queue for 256 slots. One run with 2,000 of 6,000 restarting, on a loaded machine,
then took 2.9 s against 3.4 s, with equal CPU on agents and relays.

### Hosts without a link dial first

Across machines, those 256 slots missed the 5 s badly. A slot is held for two round trips, so at 150 ms they admit under 850 dials a second,
while four cores can do about 2,000. One machine of 4 cores with 4,000 restarting stand-ins and three relays, at 75 ms and 5% loss in
each direction; seconds from the launch of the process to the last host's record:

| Slots | One queue for all dials | Hosts without a link have their own |
|---|---|---|
| 256 | 8.3, 9.0 | |
| 768 | | 3.8, 4.2, 3.7 |
| 1,024 | 4.3, 3.9, 5.2, 4.0 | **3.5, 3.8, 4.0** |
| 2,048 | 5.3, 5.5 | |
| 8,000 | 6.5 | |

With one queue, the hedge of a host that had lost a packet waited behind the second links of hosts that were already connected, and
behind hedges that were no longer needed. Those now take 256 slots of their own.

A wrong guess: from the third restart in a row, halts took over 12 s with any slot count, and I suspected the tunnel. The machine spent 85%
of its time in the kernel, with 31,000 sockets in `TIME_WAIT` for 16,384 ports. That ended with `net.ipv4.tcp_max_tw_buckets=0`.
A real agent has two connections, so the product is unchanged for it. The first figures of 256 and 1,024 precede that setting.

At full size, on 24 machines, 102 halts at 25 ms and 1% loss took a median of 0.54 s and at most 0.82 s. With 12,000 restarting they took 3.9, 3.5
and 3.7 s, and at 75 ms and 5% loss 4.5, 4.4 and 4.4 s, against 5.2 and 5.8 s before. All 108 halts reached all 40,000 hosts.

## Model version 7 and the new push core

On 24 other machines, at 92d096df, 102 halts at 25 ms and 1% loss took a median of 0.47 s and at most 0.76 s, and each reached all 40,000 hosts.
With 12,000 restarting they took 6.9, 6.7 and 6.1 s. At 75 ms and 5% loss one took 10.3 s. In two, 617 and 199 hosts of one machine had no record when the benchmark resumed after its 15 s.

The restarting machines lost 27 to 44% of their CPU time to their hosts. To separate that from the code, six machines started 4,000 agents each as a halt was sent, at 75 ms and 5% loss,
alternately with 0.3.0 and 92d096df, four times each. Each release had its own servers and relays on the same machines. Seconds until a machine's last record:

| Machine | 0.3.0 | 92d096df | Stolen core-seconds in the first 8 s |
|---|---|---|---|
| 1 | 15.4, incomplete, 7.1, 9.7 | Incomplete twice, 5.9, 7.0 | 7 to 19 |
| 2 | 4.1, 4.6, 3.8, 4.0 | 7.5, 4.1, 10.6, 5.7 | 1 to 7 |
| 3 | 5.2, incomplete twice, 6.5 | 6.8, incomplete, 16.1, 7.3 | 2 to 19 |
| 4 | 7.7, 7.5, 9.0, 8.0 | 16.1, 7.5, 8.4, 9.6 | 2 to 7 |
| 5 | 3.6, 4.3, 4.7, 4.7 | 3.6, 12.9, 6.4, 7.7 | 0 to 9 |
| 6 | 4.7, 3.9, 3.8, 3.9 | 3.9, 4.7, 4.2, 4.0 | 2 to 5 |
| Within 5 s | 12 of 24 | 6 of 24 | |

So both miss the target on such machines, and the current agents are slower. On the three fastest, they used about a fifth more CPU time in those 8 s.
My guess, which [a later measurement](#restarts-on-a-saturated-cpu) confirmed in part, was the [fallback link](relay-failover.md): on a saturated CPU a heartbeat's answer is late, and that host then dials every other relay with the urgent slots.
A real agent shares neither its CPU nor its slots, so I did not tune the slots for the benchmark. The measurement took 24 core-hours.

## Restarts on a saturated CPU

`twin bench halt --services 300 --calls 3000 --hosts-per-connection 1 --agent-processes 1 --conditions quiet,reconnecting --trials 1` ran with the restarted process on two cores (`taskset`).
The variants of 8fb1db28 ran side by side with 0.4.0, three times, each on its own cores and in its own network namespace. Dials are the kernel's `ActiveOpens` in the 10 s after the restart; two for each host are necessary.

| Hosts | Code | Seconds until the last record | Dials | The agents' core-seconds |
|---|---|---|---|---|
| 1,400 | 0.4.0 | 2.2, 2.3, 2.0 | 2,806 to 2,810 | 6.1, 6.1, 6.2 |
| | Unchanged | 2.3, 2.1, 2.4 | 2,806 to 2,808 | 6.1, 6.0, 6.2 |
| | No fallback link | 2.3, 2.0, 2.1 | 2,806 | 6.0, 6.0, 6.3 |
| | Change 1, below | 2.4, 2.1, 2.4 | 2,806 to 2,807 | 6.1, 5.6, 6.2 |
| 2,300 | 0.4.0 | 3.1, 3.3, 3.4 | 4,607, 4,611, 4,638 | 7.7, 8.4, 8.4 |
| | Unchanged | 2.7, 3.3, 3.5 | 4,606, 4,811, 4,923 | 7.9, 8.2, 8.3 |
| | No fallback link | 2.6, 3.2, 3.3 | 4,606, 4,608, 4,609 | 7.6, 8.1, 8.4 |
| | Change 1 | 2.9, 3.5, 3.4 | 4,622, 4,937, 4,984 | 7.6, 8.3, 8.3 |
| 3,400 | 0.4.0 | 4.7, 5.2, 5.0 | 7,042, 8,070, 7,603 | 11.0, 11.9, 11.3 |
| | Unchanged | **7.6, 6.9, 7.2** | 17,288, 16,704, 15,691 | 16.8, 14.8, 14.9 |
| | No fallback link | 4.7, 5.4, 5.1 | 7,204, 7,955, 7,585 | 11.0, 12.1, 11.2 |
| | Change 1 | 3.9, 6.0, 6.2 | 7,144, 11,879, 13,185 | 10.5, 13.1, 13.0 |

Those machines were idle. Nothing has regressed while every host connects within about 3 s. Beyond that, the fallback link doubles the dials, and accounts for the whole regression.

Another machine lost almost half of its CPU time to its host. With 2,000 hosts, 0.4.0 reached the restart within the limit of 30 s in all three runs, and its halts took 6.5, 5.3 and 6.9 s.
The unchanged code never did, nor did any variant or 0.4.0 with 3,000 hosts. These changes were tried there, cumulatively:

1. The search's delay counts from the first dial's slot, and a link that opens ends the search. No run reached the restart.
2. A host without any link searches with the background slots. No run reached it.
3. The heartbeat's goroutine yields before it judges an answer as late. One run reached it, and took 7.1 s with 9,282 dials, against 5.3 s and 6,416 of 0.4.0.

Change 1 removes about half of [the regression](bugs/slow-restart-dials-every-relay.md) on an idle machine, and was kept. Real agents have not been measured on a saturated CPU.
