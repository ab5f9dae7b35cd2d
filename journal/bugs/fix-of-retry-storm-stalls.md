# fix-of-retry-storm-stalls

- Found by: a tester of stages (a model), with a real Prometheus. No release had it.
- Symptom: A value ended a retry storm, with 97% errors at 30 times the requests. Its rollout stopped for good on 2 of 4 hosts, for lack of evidence.
- Cause: An attempt at [ended-port-passes-stages](ended-port-passes-stages.md) took no evidence from a host whose requests had fallen twentyfold. The retries were such requests.
- Fix: That rule is removed. Comparing only successful requests would have left [the harmless reversal](fewer-requests-reverse-harmless-rollout.md), and a storm of requests that succeed too late.
- Test: `TestValueThatRemovesMostRequestsOfItsHostsCompletes` of `test/livepush`.
- Cost: An ended port in a sum passes again, as in 0.5.0.
