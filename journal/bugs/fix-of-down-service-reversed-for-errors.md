# fix-of-down-service-reversed-for-errors

- Found by: a tester (a model) who ended outages by the incident guide.
- Symptom: The first repaired host of a crashed service got all requests and failed 17%. The fix was reversed.
- Cause: A host without a series had the baseline 0.
- Fix: The normal baseline of a host that was down is its last ordinary rate in the store. Against the old value its errors do not count, so the stages go on, and the last one waits for the normal rate. See [the two baselines](../outage-two-baselines.md).
- Test: `TestSymptomsOfAnOutageReverseNoFixAndHideNoHarm`, `TestHostsThatWereDownGetTheirErrorRateFromBeforeTheOutage`.
- Cost: Up to 15 more evaluations of the signals per reading while a host that was down has errors. A version with errors reaches all down hosts, and is then held instead of reversed.
