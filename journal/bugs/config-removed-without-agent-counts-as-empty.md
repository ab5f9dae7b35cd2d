# config-removed-without-agent-counts-as-empty

- Found by a reviewer (a model), as the remainder of a fix.
- Symptom: A config file is moved away while no agent runs. A push creates it with only its keys, and the revert deletes the host's own value.
- Cause: A file that was missing at the start counted as empty, because one in a temporary file system must be created again.
- Fix: The agent stores whether the file has a key that it did not add. Such a file is unreadable while it is missing, also after a boot. Any other is created again.
- Rejected: a stored boot ID. A container restarts within one boot, and a file can be moved away before a boot. The directory's identity would still reload a service without its own keys.
- Cost: a temporary file with the host's own keys must be provisioned after each boot, or the host gets no push.
- Tests: `TestRemovedFileWithOwnValuesStaysUnreadable`, `TestRemovalIsDetectedWithTheStateOfAnOlderRelease`, `TestFileWithOnlyPushedKeysIsCreatedAgainAfterARestart`.
