# costly-value-waits-after-error-spike (open)

The remainder of [past-error-spike-excuses-costly-version](past-error-spike-excuses-costly-version.md), found by its fixer.

- Symptom: If request errors end just before a rollout whose first stage takes all hosts of a service, a costly value waits for a person instead of reversing.
- Cause: The value seems to have ended those errors, and no host without it shows that they had ended anyway.
- Expected failure: `test/knownbugs/cases/costly-value-waits-after-error-spike`.
