# adoption-on-last-host-duplicates-id

- Found by: a tester of the push's fixes (a model), at 0aa80a83. It was a regression of [new-host-ignores-adopted-default](new-host-ignores-adopted-default.md).
- Symptom: A service had shrunk to one host, whose edited node ID was adopted. Every new host then got that ID.
- Cause: An adoption by a majority of one gave a host-specific key a default.
- Fix: A single vote sets no default of such a key, in an adoption or in a repeated vote. The host gets an override.
- Test: `TestLastHostGivesAHostSpecificKeyNoDefault`
- Cost: On such a service, only a rollout gives the key to new hosts.
