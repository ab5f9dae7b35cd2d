# intermediate-push-unbounds-call-steps (open)

- Found by: a tester (a model), at f9bde717
- Severity: wrong answer (false pass) (also in 0.5.0)
- Promise: VE7: small steps add up
- Symptom: front -> api -> db. After a push of api's call_factor 0.9, front's call_factor rises in 2% steps to 1.20 (in one run to 1.26) without an approval. As one change, 1.10 does not pass without an approval, and 1.20 fails with an error spike of 27% against 8%.
- Cause (inferred, not confirmed): the references work for larger steps: 1.14 to 1.20 fails with earlier_steps, but 1.14 to 1.16 passes after 4 pairs. takeLook and listSuspects (internal/rehearsal/verdict) skip a subject unless isWorsened, which is the sign of the step's own excess in the first 1 or 4 pairs. For a small step that sign may be noise, so the reference is never consulted. If so, api's push matters only through the random numbers.
- Repeats: 3 of 3 with 2% steps, and once to 1.12 with 1% steps; CONTROL=1 stops at 1.04. It takes about 70 s.
- Attempt: none yet.
- Expected failure: `test/knownbugs/cases/intermediate-push-unbounds-call-steps`.
