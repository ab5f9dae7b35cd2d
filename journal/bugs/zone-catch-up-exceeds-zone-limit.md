# zone-catch-up-exceeds-zone-limit

- Found by: a tester of rollouts (a model).
- Symptom: A catch-up reloaded 3 of a zone's 4 hosts at `max_service_percent` 25.
- Cause: `listZones` read the zones only from open rollouts.
- Fix: A write without an open rollout keeps the limit in its own zone.
- Test: the case of this name in `TestRulesOfLateWrites` of `test/pushsim`.
- Cost: Catch-ups of other changes also keep it, and can need more stages.
