# other-versions-hide-platform-joint-harm (open)

- Found by: a tester (a model), at f9bde717 (first seen at 8ef6e4a3)
- Severity: wrong answer (false pass) (also in 0.5.0; remainder of 5bdfd0b7)
- Promise: VE2: an unrelated edit cannot clear a check
- Symptom: platform.provision_time 3h with cpu_cost x1.5 of db fails changed-load-ramp (error spike of 17 points); with a harmless release of five unconnected services in the same change, all 50 scenarios pass without an approval
- Cause (by reading): internal/rehearsal/verdict/parts.go: SelectServices drops the platform keys (and controllers) from each part, buildPlatformPart has only them, and advancePart skips the whole change if the part alone passes. No part has both. A service part could keep the platform keys.
- Repeats: 4 of 4, at three loads; CONTROL=1 passes.
- Attempt: none yet.
- Expected failure: `test/knownbugs/cases/other-versions-hide-platform-joint-harm`.
