# dead-caller-host-excuses-caller-crash

- Found by: a tester (a model) of the stage checks.
- Symptom: During a partial outage, a caller served without errors, and one of its six hosts was dead. A fix that crashed all the others was held instead of reversed.
- Cause: A tenth of a caller's hosts being down counted as a cascade from before the rollout, which excuses any number of failures.
- Fix: It does not if the caller's other hosts failed less than a tenth of their requests. The bound of `cascadeFactor` then applies.
- Test: `TestDeadHostExcusesNoCrashOfACallerThatHadNoErrors`.
- Cost: A cascade without request errors that outgrows that bound reverses the fix, as in 0.5.0. A caller without error rates is judged as before.
