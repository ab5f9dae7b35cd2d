# absent-config-is-replaced-by-pushed-keys

- Found by an independent tester (a model).
- Symptom: A stage arrived while another program had moved the config file away. The service was reloaded with only the pushed key, and the revert deleted the host's own value.
- Cause: A missing file always counted as empty.
- Fix: A file that had content and disappears while the agent runs is unreadable until it exists again.
- Rejected: a timeout, after which the loss would return; and the stored digest as evidence, because a file in a temporary file system is missing after each boot. A removal while no agent runs has [its own fix](config-removed-without-agent-counts-as-empty.md).
- Test: TestFileThatWasMovedAwayIsNotCreatedAgain.
