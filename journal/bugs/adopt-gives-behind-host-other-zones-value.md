# adopt-gives-behind-host-other-zones-value

- Found by an independent tester (a model), in an unreleased fix.
- Trigger: A host waits for its zone's value. The hosts of another zone are edited, and that is adopted.
- Got: The waiting host gets the other zone's value.
- Cause: Every host that was behind followed the majority.
- Fix: It does so only if some host has drifted from the value for which it waits.
- Test: TestHostThatIsBehindInItsZonesValueDoesNotFollowAnotherZonesDrift.
