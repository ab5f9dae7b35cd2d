# costly-value-waits-after-error-spike

The remainder of [past-error-spike-excuses-costly-version](past-error-spike-excuses-costly-version.md), found by its fixer.

- Symptom: If request errors ended just before a rollout whose first stage took all hosts of a service, a costly value waited for a person instead of reversing.
- Cause: The value seemed to have ended those errors, and no host without it showed that they had ended anyway.
- Fix: Without such a host, the test for an ended outage reads the rate of the last quarter of a bake before the stage, as the CPU check already did. The error check keeps its baseline.
- Test: `TestErrorsThatEndedBeforeAFirstStageOfAllHostsAreNoOutage`.
- Cost: No further query. A fix of intermittent errors that pause for that quarter is reversed if it exceeds its envelope.
