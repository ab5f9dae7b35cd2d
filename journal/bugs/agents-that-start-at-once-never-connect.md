# Agents that start at once on a saturated CPU never all connect

- Found by: a developer, with 517,000 stand-ins on 8 cores.
- Showed: the number of connected agents stalled or fell, while agents and relays spent their time on handshakes. An outage of all relays had the same result, and a halt during a restart took over 5 s.
- Cause: handshakes and heartbeats shared the CPU until they timed out, and each timeout caused further dials. A slow leader made relays repeat all presences.
- Fix: a handshake starts only while its process has no backlog, and a relay skips abandoned dials. See [the decision](../connection-admission.md), which has the measurements.
- Tests: `TestHandshakeStartsAfterTheRunnableGoroutines`, `TestHandshakeWaitsForTheBacklogButNotForever`, `TestDialIsAbandonedOnceItHasEndedOrIsOld`, `TestSlowLeaderIsNotAlsoWatchedThroughAFollower`, `TestHostThatReconnectsWhileItWaitsForASlotLeavesItToOthers`.
- Cost: a relay that is cut from the leader alone reaches it about 2 s later.
