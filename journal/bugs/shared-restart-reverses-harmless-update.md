# shared-restart-reverses-harmless-update

- Found by a tester of Kubernetes, on the real control plane. A regression that no release has. Fixed.
- Got: All pods of both templates restarted once, and a harmless update was reversed.
- Cause: The fix of one-restart-of-each-pod-completes failed an updated replica for good, while the old ones recovered from the same event.
- Fix: That failure is cleared if most old pods restart within 30 s of it, before or after. Failing the old replicas for good too was rejected on paper: they would hide each later failure.
- Test: `TestRestartOfBothTemplatesIsNoFailure`, `TestOnlyASimultaneousRestartIsCleared`.
- Cost: One restart passes if the old pods restart with it for another reason. A shared restart still reverses an update that has no old pod left, or if no controller saw the old pods' counts rise.
- Later: the times of restarts come from the containers' last states, so a restart of the controller no longer loses those of the old pods (`TestSharedRestartIsClearedAfterARestartOfTheController`).
