# No rolling upgrade from 0.3.0 or earlier

Code that served only their running processes made each rule longer, and each needed a test with an old executable. Their stored data still opens whole, after an upgrade with all processes stopped.

| Deleted | Effect |
|---|---|
| The outcomes that ledger version 2 stored under an idempotency key alone | A request of 0.3.0 that is retried after the upgrade acts again. Beside a server of 0.3.0, a new server refuses each request with a key, and names the remedy. |
| Agents without an instance (0.2.0), and the host problem `outdated_agent` | A relay refuses them, and logs the remedy. So does a server, behind an older relay. That release's link has no field for an error, so the agent logs only the lost connection. It gets no permit, and so needs no halt. |
| `--remote` and `--lookahead` of `twin bench storm` | They had no effect. |

Request IDs keep their two parts: servers of 0.4.0 and 0.5.0 compare them whole, and the second gives a token its ID.

## Tests

| Test | Change |
|---|---|
| `scripts/check-upgrade a6dcb8e` | It runs `TestPromisesHoldAfterAnUpgradeWithAllProcessesStopped`, with the load and the checks of the rolling upgrade. Two tests that its pattern had missed now run. |
| `TestControllerStaysInForceAfterAnUpgrade` | It stops all processes first, so it reads the config after the ledger's upgrade instead of before it. |
| `TestReusedKeySkipsNoRequestAfterAnUpgrade` | Another request with an old key acts, instead of being refused. |
| `TestRequestKeepsItsFinalOutcomeAcrossAttempts`, `TestTokenLifecycle` | They no longer find an outcome of ledger version 2. |
| `TestStageWaitsForTheUpgradeOfItsAgents`, and one case of `TestRolloutNamesTheHostsThatItCannotUse` | `TestAgentWithoutAnInstanceIsRefusedWithTheRemedy` replaces them. |
