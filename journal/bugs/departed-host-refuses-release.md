# departed-host-refuses-release

- Found by: a tester (a model), in the code.
- Symptom: The release of a built-in key was refused for the value of a host that had left the fleet, until its record was deleted and the service's config changed.
- Cause: `checkRelease` compared every stored override.
- Fix: It compares those of the hosts in the fleet.
- Test: `TestReleaseIgnoresTheValuesOfDepartedHosts`
- Cost: None.
