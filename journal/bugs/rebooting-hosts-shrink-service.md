# rebooting-hosts-shrink-service

- Found by an independent tester (a model), in the fix of surge-hosts-in-last-sample-hide-harm.
- Got: Four of 12 hosts without samples for four minutes give every run 8 hosts, and a harmless change fails.
- Cause: That fix decided the size by time limits alone, though host counts cannot show whether a change of size lasts.
- Fix: Hosts count as removed only if the others got their load. Otherwise the service keeps its usual size, and is unverified.
- Test: TestTheLastSamplesAloneDoNotDecideAServicesSize.
