# saturation-holds-emergency-scale-up

- Found by: a tester (a model) who ended outages by the incident guide.
- Symptom: A higher `autoscaler.max_hosts` waited without end for 2.6 times the CPU.
- Cause: Saturation capped the old value's CPU, while the sum included the added hosts.
- Fix: A change of only controller keys gets no such check, because no host reads them.
- Test: `TestControllerSettingIsNotChargedForTheCPUOfASurge`.
- Cost: None. A change that also has a key of the hosts still waits; [the allowance for that](../outage-two-baselines.md) let more costly values complete.
