# aborted-value-on-new-hosts-not-rehearsed

- Found by: a tester of rollouts (a model).
- Symptom: A change passed its stages although it fails with an aborted value on 7 of 8 hosts, which were newer than the recording.
- Cause: `listDistinctHosts` omitted unrecorded hosts.
- Fix: `State.IsInFleet` is the one definition of the fleet. See [rule 1](../chosen-values.md).
- Test: `TestLiveMixHasTheAbortedValuesOfHostsThatAreNewerThanTheRecording` of `internal/push/mix`.
- Cost: None.
