# mild-harm-passes

- Found by a developer, as the remainder of rare-harm-passes. Open.
- Got: Some changes that the oracle calls harmful, by one to three margins, pass. [docs/accuracy.md](../../docs/accuracy.md) has the rate.
- Cause: Mostly the documented exemptions and the wider margin in an outage, which the oracle lacks. The rule's own mean is then under 1, so more pairs change nothing.
- Attempts: Four screening pairs and 32 in all, which removed the other causes. Removing the wider margin was not tried again: it was added because versions failed on Kubernetes settings.
- Expected failure: TestHarmWithinTheWiderMarginOfAnOutageIsBlocked.
