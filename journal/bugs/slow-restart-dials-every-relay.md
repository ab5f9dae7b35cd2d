# slow-restart-dials-every-relay (partly fixed)

- Found by: the developer who measured halts on separate machines (a model).
- Symptom: Thousands of stand-in agents that restart on a saturated CPU need longer to connect than at 0.4.0, so a halt misses its 5 s more often.
- Cause: A host without a link 2.5 s after its start dials every relay for a [fallback link](../relay-failover.md), even if its first dial is only slow or still waits for a slot.
  When a regular link opens, that search continues until the next heartbeat ends. A late answer to a heartbeat starts another.
- Fix: The search's delay counts from the first dial, and the search ends when a regular link opens. That removes about half of the regression. Two further changes gained nothing; [the measurements](../halt-packets.md#restarts-on-a-saturated-cpu) list all three.
- Remainder: An agent cannot tell a slow first dial from a silent relay, and must search for one within a halt's 5 s. That is a limit of promise 4.
- Test: `TestSearchEndsWhenARegularLinkOpens` of `internal/push/agent`.
