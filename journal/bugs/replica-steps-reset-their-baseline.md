# replica-steps-reset-their-baseline

- Found by an independent tester (a model), in the first fixes of the verdicts after a6dcb8e.
- Got: With an unstated `replicas`, steps go from 120 hosts to 94, though 104 fail as one change.
- Cause: The default of `replicas` had become the latest count, so each recording made the pushed value the baseline.
- Fix: For a service with a pushed `replicas`, the baseline is at least the recording's first count. It still moves once the recording starts after a push, as at a6dcb8e.
- Test: TestARecordingOfAPushedSizeDoesNotMoveTheBaselineAtOnce.
