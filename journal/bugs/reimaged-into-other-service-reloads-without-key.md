# reimaged-into-other-service-reloads-without-key

- Found by: a tester of the push core's fixes, and by seed 26000732 of the simulator.
- Symptom: A host that was reimaged into another service was reloaded once without a key that its new image had.
- Cause: The move undid a write that twin had made to the previous file.
- Fix: A move undoes only known writes (477dfb82).
- Test: that seed, which `test/pushsim` pins. Cost: none.
