# other-zones-spelling-changes-pushed-value

- Found by: a tester of config files (a model), as a regression of new-host-gets-corrected-plain-value.md.
- Symptom: One zone gets the string `"off"`, while most hosts, in another, have their own plain `off`. A new host of the first zone gets the plain one.
- Cause: All hosts with an equal JSON text decided the style, both the stored one and that of a permit.
- Fix: Only the hosts that have the value from the same rollout, or likewise from none, decide it.
- Test: `TestNewHostIgnoresThePlainValueOfAnotherZone` of `test/pushsim`.
- Cost: A lookup of the source for each compared host. If the sample of 64 hosts misses a small zone, the stored style applies.
