# slow-restart-dials-every-relay (open)

- Found by: the developer who measured halts on separate machines (a model).
- Symptom: Thousands of stand-in agents that restart on a saturated CPU need longer to connect than at 0.4.0, so a halt misses its 5 s more often.
- Cause: A host without a link 2.5 s after its start dials every relay for a [fallback link](../relay-failover.md), even if its first dial is only slow or still waits for a slot.
  When a regular link opens, that search continues until the next heartbeat ends. A late answer to a heartbeat starts another.
- Tried: three small changes. The first removes about half of the regression, and has yet to pass the failover tests. [The measurements](../halt-packets.md#restarts-on-a-saturated-cpu) list them.
- Test: `TestSearchEndsWhenARegularLinkOpens` of `internal/push/agent`, an expected failure. It shows only the search that continues; ending that did not remove the symptom.
