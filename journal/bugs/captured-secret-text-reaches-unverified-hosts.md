# captured-secret-text-reaches-unverified-hosts (fixed)

- Found by a reviewer of the tests that the push core's switch had deleted. No release has it.
- Got: The hosts had `args: --password=x`, which `fleet.yaml` did not state. After a push of `args` and its revert, unverified hosts and controllers' agents got that text.
- Cause: The new rules knew a secret only by its path, or by a rollout's mark. A capture commits values without either, and 5bbaea3b had also read the value.
- Fix: The exclusion of a host and the config of a controller read the committed values too. A mark at the capture would have missed the migrated values.
- Tests: TestRevertGivesASecretWithinAValueOnlyToAVerifiedHost, and TestCapturedSecretWithinATextReachesNoUnverifiedHost on real processes.
