# incident-skips-hosts-that-are-behind

- Found by a review of the known limits (a model), at 60fe4f96.
- How it showed: Under the fleet-wide halt, an incident's fix never reached a host that was new or behind in another key.
- Cause: A write delivered all that a host lacked, so one stopped value stopped it.
- Fix: `planWrite` then keeps only the incident's changes. That is the config which the stage's live mix has always rehearsed. Such a write is never a join or an unrehearsed rollback, but a catch-up.
- Test: TestIncidentRules (incident-skips-hosts-that-are-behind, failed-incident-leaves-a-host-that-is-behind). 600 random histories with incidents break no promise of the unchanged checker.
- Cost: The rollback of an incident on such a host needs a worker.
