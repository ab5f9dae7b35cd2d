# halt-waits-for-restarting-agents (open)

- Found by: a developer (a model), in a benchmark (K81). It is what remains of [slow-restart-dials-every-relay](slow-restart-dials-every-relay.md).
- Symptom: A halt takes over 5 s if more stand-ins restart than their cores can connect in that time.
- Cause: The hosts get the halt at a constant rate of about 900 a second on each core, that of their handshakes. From 2 s on, second links took a part of it.
- Partial fix: A host that has a link dials only once no host without one is queued, or after 3 s. Test: `TestBackgroundDialWaitsForQueuedUrgentOnesButNotForever`.
  Seconds from the first record to the last for 7,000 on two cores, alternating in threes: 4.6, 4.9, 4.8, 5.2, 6.2, 5.1 before, and 5.3, 4.0, 4.4, 5.5, 3.8, 3.9 after.
  Before it, 3,640 took up to 3.1 s from the command in eight halts. Six others had a median of 2.8 s, and one took 5.5 s for an unknown reason.
- Rejected: dropping the hybrid key exchange, which is half of a handshake, would weaken every link.
- Cost: on a saturated CPU, a second link opens up to 3 s later.
- Test: the case `halt-waits-for-restarting-agents`, an expected failure.
