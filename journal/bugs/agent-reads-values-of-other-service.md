# agent-reads-values-of-other-service

Found by a reviewer (a model). An agent whose certificate lacks `--services` named another service than the recording, and got that service's values, except the
[secret ones](agent-reads-secret-of-other-service.md). By naming one after the other it could read them all.

Fix: such an agent gets no config if a recording lists its machine elsewhere, also with `--controller`; if its name is an unlisted `MACHINE/NAME`, of which
one certificate covers any number; or if it has named another service with values before. A tester (a model) found two gaps in the first version:
a machine that was listed only as `MACHINE/NAME` was trusted under the name `MACHINE`, and a corrected typo in `--service` left a new host without config.

| Option | Result |
|---|---|
| Withhold only from hosts that are listed elsewhere | A machine still read the values with `--controller`. |
| Withhold from every unverified host | Every new host with an existing certificate would wait for a recording, without its config. |
| Require `--services` in `twin certificate issue` | Breaks provisioning, and leaves the issued certificates. |
| **Trust an unlisted machine's first claim** | A certificate reads one service, as its honest holder would. |

An honestly moved host now waits for a recording or a new certificate. An unlisted machine that lies in its first request sends the same request
as an honest one, so only `--services` can stop it.

Second attempt: a prototype withheld the config from every unverified machine. The liar got nothing, but neither did the honest new host of
`TestAgentWithoutCertifiedServicesGetsOnlyTheValuesOfItsOwn`, against the promise that a new host gets the committed config at once. It would serve
with its image's values, such as those that an outage's fix has replaced. The certificate, the name, the request and the ledger are equal in both cases,
so no rule can answer them differently.

Test: `TestAgentWithoutCertifiedServicesGetsOnlyTheValuesOfItsOwn`. `TestAnUnlistedMachineGetsNoValuesOfTheServiceThatItNames`, an expected failure, shows the value in the liar's file.
