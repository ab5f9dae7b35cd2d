# quorum-service-fix-is-reversed

- Found by: a tester (a model) who ended outages by the incident guide.
- Symptom: The fix of five down replicas was reversed after two, one short of their quorum.
- Cause: Two stages without evidence reversed, although their hosts were down before.
- Fix: Stages of down hosts go on until a majority has the value, or until all have it if one has passed a health check. See [the two baselines](../outage-two-baselines.md).
- Test: `TestSymptomsOfAnOutageReverseNoFixAndHideNoHarm`, `TestValueThatStartsNoHostReversesOnceAMajorityHasIt`.
- Cost: A version that starts no host reaches a majority of the down hosts instead of two stages.
