# new-host-lacks-value-of-zone (open)

- Found by: a reader of the manual's limits (K49).
- Symptom: A new host has the service's default, and not its zone's value, until a recording lists it.
- Cause: Only a recording states a host's zone.
- Failed attempt: no write to a host without a zone, while its service has values of a zone. 100 random histories and the scripted cases passed, but the host still lacked its zone's value.
  After 600 s without a recording it also lacked a completed rollout of another key for all zones, which it otherwise gets at once.
- Two new hosts of different zones send equal reports, so no rule of the server can give each its value. The agent would have to state its zone, which is a new option.
- Expected failure: `TestNewHostGetsTheValueOfItsZoneBeforeARecording` of `test/pushsim`.
