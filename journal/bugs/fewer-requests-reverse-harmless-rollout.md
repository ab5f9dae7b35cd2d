# fewer-requests-reverse-harmless-rollout

- Found by: a tester of stages (a model), with a real Prometheus. No release had it.
- Symptom: A value made clients poll thirty times less often. It was reversed for lack of evidence, although each updated host served 1,000 requests a second without errors.
- Cause, fix, test and cost: those of [fix-of-retry-storm-stalls](fix-of-retry-storm-stalls.md).
- Rejected: a minimum of remaining requests. A health port beside the ended one can have any rate.
