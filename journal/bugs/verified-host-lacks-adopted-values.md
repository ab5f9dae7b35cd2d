# verified-host-lacks-adopted-values

- Found by an independent tester (a model), in an unreleased fix (53838b7f).
- Symptom: A host that was verified after a later rollout lacked the adopted values of lost rollouts, which showed as drift.
- Cause: It joined in catch-up stages, and a value without a rollout has none.
- Fix: Such a value comes with the first write of a value that was committed after it, or else with the last write of the join.
- The new test showed a second cause: an adoption after the host's arrival gave it an exception, so it lacked the value without drift. The adoption of a lost write now leaves such a host out.
- Test: `TestVerifiedHostCatchesUpWithAdoptedValues`
