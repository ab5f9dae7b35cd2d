# abort-omits-unreported-write (open)

- Found by: `scripts/check-faults`, seed 5, on 8fb1db28.
- Symptom: A host applied a stage, and was then cut off for 14 s. Its rollout was aborted meanwhile. Three stages of another rollout were rehearsed without that value on that host.
- Cause: The ledger cannot know whether a host with a permit has written. The committed mix assumes that it has. The live mix has its last report, once the abort has ended its stage.
  So it affects at most the unreported hosts of the aborted stage, until they report.
- Tried: No fix. Assuming the write would only be wrong for the hosts that have not written. Rehearsing both possibilities, or delaying related stages until those hosts report, would end it.
- Test: `TestStagesAreRehearsedWithAWriteThatWasUnreportedAtAnAbort` of `test/pushsim`, an expected failure.
