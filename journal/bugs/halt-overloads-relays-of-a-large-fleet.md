# A halt of 470,000 hosts leaves the relays overloaded

- Found by: a developer (a model), in a fleet-wide push on nine machines.
- Showed: after a halt and its resume, a stage advanced by 20 hosts a second, agents timed out for five minutes, and the relays grew to 4.1 GiB.
- Cause, from a goroutine dump: every host's presence changed, and the links' readers waited for one mutex instead of answering heartbeats. Each redial added presences, which were queued without a bound.
- Fix: [readers take no shared mutex, and unsent presences are replaced](../connection-admission.md#the-relays-readers).
- Tests: `TestHeartbeatIsAnsweredWhileThePresenceTableIsLocked`, `TestSlowServerGetsOnlyThePresencesThatItNeeds`.
- Cost: one allocation for each presence and request. A relay's CPU time for two halts of 235,000 hosts was 26 and 25 s, against 25 s before.
