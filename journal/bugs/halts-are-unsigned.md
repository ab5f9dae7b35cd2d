# halts-are-unsigned (open)

Found by a reviewer (a model). One agent can halt the fleet with an invented halt, or reverse a rollout by reporting its host as unhealthy.

Considered: accepting only the halts that a server knows. A halt that was sent without a majority may survive only in the agents
(`TestHaltWithoutAMajoritySurvivesInTheAgentsAlone`), and that would lose it. A signature would tell the two apart, but the agents of a6dcb8e
store none, so unsigned halts must stay valid while any of those runs. It is also a new protocol.

No signature helps against a false health report: the agent is the only source of its host's health, and ignoring one host would ignore a canary.
Both only stop or reverse a rollout.

Test: `TestRelayIgnoresAHaltThatNoOperatorSent`, an expected failure.
