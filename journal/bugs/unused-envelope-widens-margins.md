# unused-envelope-widens-margins

- Found by: a tester of verdicts (a model).
- Symptom: A harmful modelled edit passed once its file stated an envelope.
- Cause: Any envelope widened the margins in an outage, also without an opaque key.
- Fix: `newComparison` ignores an envelope without opaque keys.
- Test: `TestAHarmfulChangeStaysBlockedBesideOtherEdits`.
- Cost: None.
