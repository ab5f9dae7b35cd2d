# halts-are-unsigned (open)

Found by a reviewer (a model). One agent can halt the fleet with an invented halt, or reverse a rollout by reporting its host as unhealthy.

- Failed attempt: servers adopted unknown halts only from relays. The invented halt was ignored, and so was a real one:
  in `TestHaltWithoutAMajoritySurvivesInTheAgentsAlone` it never committed, and the rollout stayed `running`.
- Rejected: signatures, which are a new protocol. Servers of a6dcb8e sign nothing, and an agent may return with one of their halts at any time.
  Refusing it loses a real halt, and accepting it admits every invented one. A replaced authority or a restore would invalidate real signatures too.

No signature helps against a false health report: the agent is the only source of its host's health, and ignoring one host would ignore a canary.
Both only stop or reverse a rollout. Neither breaks a promise, because docs/reference/promises.md excludes processes that lie.

Test: `TestServerIgnoresAHaltThatNoClientSent`, an expected failure. It replaces a test of a relay's forwarding of confirmations, which halt nothing.
