# departed-host-is-rehearsed-with-staged-value

- Found by `scripts/check-faults`, seed 1603.
- Symptom: Two stages were rehearsed with the new value on all 6 hosts of a service, while 5 had it. The sixth was cut off from the relays, and got the value in the next stage.
- Cause, by reading the stages' mixes: The sixth host is not among the service's latest recorded hosts. Once a stage includes all of those, `listCompletingPushes` gives the value to the whole service,
  because the rollout may then complete [without a further rehearsal](stages-omit-value-on-added-hosts.md).
- Fix: A stage whose mix would give a value to a recorded host that no stage has listed is rehearsed twice: with exactly its hosts, which is the snapshot that it records,
  and as before, which covers the completion. That costs one more rehearsal for each stage that starts while a rollout has all of a scaled-down service's hosts.
- Rejected: Requiring every recorded host would bring that bug back for each service that scaled down. Requiring every connected host misses this case, in which the host was cut off.
- Test: `TestStageIsRehearsedWithExactlyItsHosts` in `test/gate`. It replaces the expected failure `TestStageChangesNoRecordedHostThatItDoesNotList`.
