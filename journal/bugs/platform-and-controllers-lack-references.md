# platform-and-controllers-lack-references

- Found by: a developer (a model), by reading.
- Symptoms: An `accept` did not move the baseline of a platform key, so later changes were charged with the accepted harm. No reference restored a platform key while any service's `accept` was being rolled out.
  Steps of a platform key or a controller had no local reference, so an earlier reduction of calls could hide them.
- Cause: The mix stated baselines only for services, and a reference got the platform keys only if it happened to restore every service.
- Fix: The platform's push has a baseline too. `restoreFleet` gives the references of the whole fleet all platform keys and controllers, and the local ones those that the change replaces.
- Tests: `TestAnAcceptMovesTheBaselineOfAPlatformKey`, `TestStepsOfAPlatformKeyAddUpBesideOtherPushes`, `TestALocalReferenceHasTheControllerBeforeEveryUpgrade`. The last checks the reference's config, and executes no run.
- Cost: One further reference for a second upgrade or platform push on a fleet with other pushes. Not timed.
