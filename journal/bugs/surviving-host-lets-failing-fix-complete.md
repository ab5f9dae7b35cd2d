# surviving-host-lets-failing-fix-complete

- Found by: a tester (a model) of the stage checks.
- Symptom: Five of six hosts were down, and the overloaded sixth failed 80% of its requests. A fix that always fails 70% completed.
- Cause: `raiseBaselinesToPeers` replaced the normal rate of the hosts that were down with the survivor's.
- Fix: A host that was down is not allowed a rate of its peers of a tenth or more. The comparison with the old value still excuses it, so the fix waits.
- Test: `TestHostThatWasDownIsNotAllowedTheErrorsOfAnOverloadedPeer`.
- Cost: If a service fails that much for another cause, a host that was down and returns with those errors can hold a harmless rollout. A survivor's rate below a tenth is still allowed.
