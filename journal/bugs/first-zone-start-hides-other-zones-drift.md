# first-zone-start-hides-other-zones-drift

- Found by: a tester of the push's fixes (a model), at 0aa80a83.
- Symptom: A key's first start in one zone made another zone's difference from `fleet.yaml` an override, which ended that drift.
- Cause: Only the drift of managed keys was exempt from the capture.
- Fix: Such a host abstains, and its record gets the drift.
- Test: `TestFirstStartInOneZoneLeavesTheDriftOfAnother`
- Cost: None.
