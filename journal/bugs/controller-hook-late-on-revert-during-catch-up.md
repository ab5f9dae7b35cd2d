# A revert during a catch-up does not prompt the controller agent

- Found by an independent tester (a model).
- Trigger: a completed rollout is reverted while a reimaged host's catch-up stage bakes.
- Got: after 21 s, at the end of the revert. By reading, a longer revert leaves it to the poll of 30 to 90 s.
- Cause: internal/push/supervisor/supervisor.go:108 invites controller agents only when it creates a driver; the catch-up's driver exists.
- Fix: The supervisor invites controller agents whenever it first sees a rollout reversing.
- Test: TestRevertDuringACatchUpPromptsTheControllerAgent.
