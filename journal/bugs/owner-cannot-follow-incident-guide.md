# owner-cannot-follow-incident-guide

- Found by a review of the known limits (a model), at 60fe4f96.
- How it showed: An owner may declare an incident, but got exit code 4 for the guide's `--priority urgent`.
- Cause: Only operators and the policy's `urgent` had that priority.
- Fix: While a halt is in force, so have the owners of all services that a change names. Allowing it at all times would make `urgent` meaningless.
- Test: TestAnOwnerFollowsTheIncidentGuideOverAManualFix.
- Cost: None.
