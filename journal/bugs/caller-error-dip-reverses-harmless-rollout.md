# caller-error-dip-reverses-harmless-rollout

- Found by: a tester (a model) of the stage checks.
- Symptom: A caller always failed 9%, except for one bake with 2%. Its return to 9% reversed a rollout without any effect.
- Cause: Any decrease by `max_error_rate` counted as the end of an outage, and became the baseline.
- Fix: The decrease must also be 10 points, as for the ended errors of a host.
- Test: `TestTemporaryDecreaseOfACallersUsualErrorsReversesNoRollout`.
- Cost: After a smaller decrease, a caller is allowed its rate from the rollout's start, as in 0.5.0.
