# other-versions-hide-platform-harm

- Found by: a tester of verdicts (a model).
- Symptom: `platform.provision_time: 3h` failed `changed-load-ramp`, and passed beside a release of five services.
- Cause: Parts were sets of services, and none had a platform key.
- Fix: The platform keys are a part.
- Test: `TestOtherVersionsDoNotHideTheHarmOfAPlatformKey`.
- Cost: One more part for a change of both the platform and services.
