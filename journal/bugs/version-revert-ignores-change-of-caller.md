# version-revert-ignores-change-of-caller

- Found by a developer (a model), from a tester's lead.
- Trigger: A version saves two thirds of a service's CPU. After a recording shows that, a caller triples its calls, and the version is reverted.
- Got: The revert is not rehearsed, and overloads the service.
- Cause: Changes of connected services counted only for the revert of a modelled key, and the measured costs were restored only after a push to the service itself.
- Fix: A measured saving of CPU beyond the policy's envelope counts like a modelled key. The measured costs are also restored after `fleet.yaml` changes a modelled key of the service.
  A smaller saving does not count, because measurements are noisy, and most reverts of versions must need no worker.
- Tests: TestCallersChangeCountsForAVersionThatSavedCPU, TestARevertRestoresTheMeasuredCostsAfterAChangeOfACallerOrOfFleetYAML. I also ran the trigger with real agents, before and after.
