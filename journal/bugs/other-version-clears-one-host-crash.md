# other-version-clears-one-host-crash (partly fixed)

- Found by: the metamorphic search.
- Symptom: An image for a service's only host failed the crash test if its stage had 25 hosts. It passed once the other hosts got an opaque flag instead of an inert one. The live stage did not reverse that crash.
- Cause: The crash run crashes all opaque values, and ends at the first. One failed host among 25 was no excess, because all updated hosts share one probability of a false alarm.
- Failed attempt: One crash run for each value fails a release of 20 different images in the default stages.
- Fix: No second host can confirm the failure of a service's only host, so those services are a family of their own, in simulated and live stages. The stage now reverses that crash, and the change rightly passes with either flag.
  That needs no values in the key of a run.
- Tests: `TestCrashOfTheOnlyHostOfAServiceReversesAStageOfManyHosts`, `TestAStageOfManyHostsStopsTheCrashOfTheOnlyHostOfAService`. The seeds 11, 1011 and 1050 of the search are clean.
- Cost: No further run. In `test/stagesim`, with generated traces and seeds from 8810000, 0 of 600 harmless fleet-wide rollouts to 400 hosts reverse, as before.
- Remains: From twelve such services on, one failure is again no excess. The live rollout then waits before its completion until a person decides, and the crash test still misses that beside another opaque value.
  Nor does the family have a value for a zone with one host of a larger service.
- Expected failure: `TestAnotherVersionDoesNotClearTheCrashOfAValueOnOneOfManySingleHosts`.
