# reimage-into-other-service-is-false-drift

- Found by: a tester of config files (a model), as a regression of moved-host-with-erased-data-keeps-values.md.
- Symptom: A host is reimaged into a service whose image has the value that was pushed to its previous one. That is drift, and refuses all starts, although the service's files are equal.
- Cause: Nothing compared the value with those of the new service, whose agents did not report its key.
- Fix: While a host has such an uncertain value, all agents of its service report the key. The value is no drift if most of the others have it.
- Test: `TestMovedHostWithTheValueOfItsNewServiceShowsNoDrift` of `test/pushsim`.
- Cost: One more report from each host of that service. The drift shows until one of them has reported, and in a service without another host.
