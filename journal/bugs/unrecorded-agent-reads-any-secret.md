# unrecorded-agent-reads-any-secret (open)

Found by a reviewer (a model). An agent names its own service. If no recording lists its host, it gets that service's secrets. Any agent gets the other values (agent-reads-values-of-other-service).

Attempt: withholding secrets from every host that the newest recording lacks is one condition in `isMachineElsewhere`, and stopped the
leak in the test. It was undone. a6dcb8e documents that a new host gets the committed config at once, and with the change each new host
would serve without its password until the next import. Withholding the other values would do the same to a host that moves to another service.

The server's inputs are the certificate's host names and the recording, and they are equal for an honest new host and a lying one. A fix needs
the service in the certificate, which is a new feature. Until then, give each agent a certificate for only its own host, and keep those hosts in the recording.

Test: `TestAgentGetsOnlyTheValuesOfItsOwnService`, an expected failure.
