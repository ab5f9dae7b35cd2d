# revert-ignores-fleet-yaml-of-caller

- Found by a developer (a model), from a tester's lead.
- Trigger: After a saving on a service, a new `fleet.yaml` triples the `call_factor` of its caller. The saving is reverted.
- Got: The revert is not rehearsed.
- Cause: Only the `fleet.yaml` of the reverted services and of the platform was compared.
- Fix: A modelled key of a connected service counts too. Imported sizes, targets and startup times do not, because nearly every import changes them.
  If a prune has deleted the first `fleet.yaml`, any key counts as changed. My first fix compared the newest with itself, as a tester noticed.
- Wrong guess: My first test kept the callee's recorded load, and expected a refusal. A stated `call_factor` describes the recording, so that revert rightly passes its rehearsal.
- Tests: TestRevertIsRehearsedAfterFleetYAMLChangesACaller, TestCallersChangeCountsForAVersionThatSavedCPU.
