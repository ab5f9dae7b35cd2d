# other-versions-hide-version-with-calls

- Found by: a tester of verdicts (a model).
- Symptom: A version of `db` with its caller's `call_factor: 3` needed an approval, and passed without one beside versions of five unconnected services.
- Cause: All opaque keys were one edit, so no part had only `db` and its caller.
- Fix: Each modelled edit is also a part with each single service that has opaque keys, if calls connect them in either direction. The 64 largest shares of load count.
- Test: Two rows of `TestTwoEditsGetTheirOwnFaultsBesideOthers`.
- Cost: None for a change with only versions or only modelled edits. Otherwise up to 64 parts in the relative scenarios, never beyond 256. Not timed.
