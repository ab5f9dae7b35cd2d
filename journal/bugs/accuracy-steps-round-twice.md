# accuracy-steps-round-twice

- Found by: a developer (a model), who traced the one harmful change that passed as ten steps.
- Symptom: `twin bench accuracy --thorough` reported that a blocked change of `max_retries` passes in steps.
- Cause: The benchmark rounded twice, so no step had the transition from 2 retries to 1.
- Fix: Its steps set values.
- Test: `TestStepsOfAWholeNumberIncludeEveryTransition`.
- Cost: None.
