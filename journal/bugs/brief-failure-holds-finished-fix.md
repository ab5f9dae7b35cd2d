# brief-failure-holds-finished-fix

- Found by: a tester (a model) of the stage checks.
- Symptom: Two of four repaired hosts failed for 1.5 s in the last stage. The fix did not complete, although all hosts were healthy.
- Cause: A host with any restart in the open stage counted as unrepaired.
- Fix: A single restart counts for one bake. Repeated ones count as before.
- Test: `TestSingleFailureOfRepairedHostsHoldsTheFixForOneBake`.
- Cost: A fix whose hosts crash less often than once in a bake can complete after their first crash.
