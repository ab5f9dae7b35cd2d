# one-unhealthy-host-stalls-push

- Found by a review of the known limits (a model), at 60fe4f96.
- How it showed: With one unhealthy host of six, a harmless push and every rollback waited until that host recovered.
- Cause: `max_service_percent` rounds down to one host, which the unhealthy one used up.
- Fix: In a service of at least six hosts, a budget of one is not used up by a single unhealthy host that no write awaits and no running rollout can have harmed. Smaller services still wait, because a stage would leave under two thirds of their hosts.
- Test: TestOneUnhealthyHostOfSixStallsNoRollout.
- Cost: The staged and the unavailable hosts together can exceed `max_service_percent` by one host: 2 of 6 instead of 1. The staged hosts alone never do.
