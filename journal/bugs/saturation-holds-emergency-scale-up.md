# saturation-holds-emergency-scale-up

- Found by: a tester (a model) who ended outages by the incident guide.
- Symptom: A higher `autoscaler.max_hosts` waited without end for 2.6 times the CPU.
- Cause: Saturation capped the old value's CPU, while the sum included the added hosts.
- Fix: In a demand surge, the sum omits the share of requests that the old value failed. Controller keys alone get no such check. See [the two baselines](../outage-two-baselines.md).
- Test: `TestHostsAddedToSaturatedOnesAreNoCost`.
- Cost: In a surge, an autoscaler can hide a cost of that share.
