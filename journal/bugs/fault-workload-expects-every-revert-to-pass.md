# fault-workload-expects-every-revert-to-pass

- Found by the fault harness, seed 1608.
- Symptom: A violation for a revert that was refused because its rehearsal failed `zone-loss-1`.
- Cause: A fault of the harness. The revert took back 1% of CPU on a busy fleet, which raised failed requests from 2.05% to 2.18%, above the limit of 2.15%.
  The checker's sequential engine gave the same verdict, so the gate had to refuse it.
- Fix: The workload accepts a refusal only if it names the snapshot of a failed rehearsal of that revert. Every other refusal is still a violation.
- Test: TestOnlyItsOwnFailedRehearsalExplainsTheRefusalOfARevert.
