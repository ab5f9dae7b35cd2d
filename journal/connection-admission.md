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
