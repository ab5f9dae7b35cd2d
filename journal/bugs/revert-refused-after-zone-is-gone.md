# revert-refused-after-zone-is-gone

- Found by: an independent tester (a model).
- Symptom: a rehearsed revert was refused as invalid once a zone with its own old value was retired or renamed.
- Cause: the inverse change had the stored zone names.
- Fix: it has the current names, and omits zones without a host of the service. If no edit remains, a change without an effect is rehearsed.
- Test: `TestInverseOmitsZonesWithoutHosts`.
