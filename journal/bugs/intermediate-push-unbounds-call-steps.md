# intermediate-push-unbounds-call-steps

- Found by: a tester of verdicts (a model). 0.5.0 has it too.
- Symptom: front calls api, which calls db. After a push of api's `call_factor` 0.9, front's rose in steps of 2% to 1.20 without an approval. As one change, 1.10 needs one, and 1.20 fails.
- Cause: A step that adds less than 1/32 to db's load did not count as loading it. api was then no caller of a loaded service, so the local reference undid its reduction, and equalled the whole fleet's.
- Wrong guess: The report suspected the sign of `isWorsened`. A trace showed that it was true in every look, and that the local reference never ran.
- Fix: The earlier pushes that count for a step follow from every callee that gets more calls, however few (`findReachedServices`). That holds for the local references and for the faults of the sum of steps. The case's steps stop at 1.08.
- Test: `TestAnEarlierReductionOfCallsInAMiddleTierHidesNoStepOfItsCaller`.
- Cost: None unless a change adds calls after pushes of a `call_factor`. It can then have the local references and the one part that a larger step has.
