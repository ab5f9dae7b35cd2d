# New links get the CPU time that open ones leave

## Problem

Agents that started at once on a saturated CPU never all connected. With 16,000 stand-ins, a connection each, and the whole cluster on two cores, 1,800 were connected
after 12 s, and 340 after 62 s and 113,000 dials. Overload lowered the goodput through three loops:

1. The slots of dials and handshakes expired after 0.4 and 0.5 s, so they bounded no work once that was slow. All handshakes shared the CPU until they timed out, or until another dial of their host had won.
2. Heartbeats waited among them. A late answer made a connected host dial every other relay.
3. A leader that was 1.5 s late made a relay watch it through a follower too, and repeat every presence there. `twin status` then listed five relays instead of four.

## Decision

`link.Admission` starts a handshake, on an agent and on a relay, only while at most two goroutines wait for each core. The caller yields until then, at most 100 times, so a process with a permanent backlog
still opens links. That replaces the relay's slots and the agent's saturation monitor. A real agent has no backlog, and dials as before.

The waiting dials are then in the kernel's queue, whose head is the most likely to time out. The relay closes, without a key exchange, one that has ended or has waited for half of its timeout.

A relay watches the leader through a follower only once its direct link has ended, or continues without announcements.

## The relay's readers

On nine machines with 470,000 stand-ins, and without these changes, a halt and its resume left the relays saturated for five minutes, and they grew from 0.6 to 4.1 GiB.
About 1,200 readers waited for the mutex of the presence table, and 50 to 170 handshakes for that of the credentials. Such goroutines are not runnable, so the admission alone would not have seen them.

- Readers put presences and requests into queues without a lock, and the credentials have none.
- A server's unsent presence of a stream is replaced by the next, and the link gets more only as it drains. Before, both queues grew without a bound.

The collapse did not reproduce on one machine: the old code survived two halts with 235,000 streams on each of two relays. Pausing relays (the last row below) shows the loop, but it ends with the pauses.

## Measurements

A heavily loaded machine, with three servers, and stand-ins without a recording. Each figure is one run. Pairs ran side by side on different cores, except in the third row.

| Load | Before | After |
|---|---|---|
| 8,000 start, a connection each; everything on 2 cores | 3,000 connected after 41 s and 96,000 dials | All after 17 s; 16,197 dials for 16,000 links |
| All 4 relays restart under 6,000 such hosts, with a halt | 5,787 have it after 45 s | All after 24 and 18 s; 15 s once a host with one link yields its urgent slot |
| 260,000 start, 100 on a connection; everything on 4 cores | All after 29 s; 9,150 dials | 32 s with only the admission, 15 s with the rule for the leader's watch; 5,230 dials |
| A halt while 4,000 restart on 2 cores, with the cluster on others | 3.7, 5.8, 6.9, 3.6, 9.1, 13.6 s | 4.6, 3.5, 3.5, 3.1, 3.5, **5.4 s** |
| Dials until that halt's end; 4,000 are necessary | 7,200 to 15,300 | 4,400 to 5,700 |
| A halt while all servers restart; 4,000 hosts, everything on 2 cores | 4.9, 1.4, 0.4 s | 1.3, 1.1, 1.0 s |
| The same with 260,000 on 4 cores | | 3.4, 2.6 s |
| Two halts of 120,000, while two of four relays are paused for 1.7 s in every 2.5: until confirmed; dials | 11, 21 s; 27,000 | 7, 9 s; 3,200 |

## What remains

- A restarting stand-in costs its process about 1.3 ms, of which the handshake has 0.75: the hybrid key exchange about half, two verifications 0.18 and the signature 0.06. That bounds 4,000 on two cores at 2.6 s.
  A cache of verified chains would save 8%, and nothing for a real agent, so it was not built. Resumption would keep the key exchange, and would not present the current certificates.
- Agents with idle CPUs still dial as fast as their timers allow. With the relays and servers on one core, 8,000 made 174,000 dials, and 7,957 were connected after 38 s. A link then cost the relays 2.0 instead of 1.3 ms.
- A relay that is cut from the leader alone reaches it through a follower after 3 to 4 s instead of 1.5. Halts do not depend on that.
