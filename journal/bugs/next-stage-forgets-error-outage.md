# next-stage-forgets-error-outage (open)

- Found by: a tester (a model) of the stage checks.
- Symptom: A service fails 60% of its requests, and a cascade takes hosts of its caller down. One stage of the fix excuses them, and the next reverses for them in its first seconds.
- Cause: A stage starts without current error rates, so `addOutage` finds no outage, while the caller's failures are already confirmed.
- Attempt: None. The reversal would have to wait for the first rates, or the outage be kept between stages.
- Expected failure: `TestCascadeReversesNoFixBeforeTheNextStageHasErrorRates` of `test/stagesim`.
