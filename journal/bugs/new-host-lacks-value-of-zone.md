# new-host-lacks-value-of-zone (open)

- Found by: a reader of the manual's limits (K49).
- Symptom: A new host has the service's default, and not its zone's value, until a recording lists it.
- Cause: Only a recording states a host's zone.
- No fix was built. The agent would have to state its zone, which is a new option. Withholding the default would leave the host on its image.
- Expected failure: `TestNewHostGetsTheValueOfItsZoneBeforeARecording` of `test/pushsim`.
