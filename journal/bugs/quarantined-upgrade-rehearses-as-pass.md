# quarantined-upgrade-rehearses-as-pass

- Found by: a tester (a model), by reading. A developer reproduced it on real processes.
- Symptom: An upgrade to a quarantined executable ended as `pass`, and only the start refused it.
- Cause: A rehearsal's status considered only the controllers of its snapshot.
- Fix: The leader also checks the change's executables, when it plans a rehearsal and when it ends one. The rehearsal is then `incomplete`.
- Test: `TestGateRefusesAnUpgradeThatWasQuarantinedAfterItPassed`.
- Cost: On a cluster with a quarantine, two more decodings of each rehearsal's change.
