# status-waits-for-busy-store (partly fixed)

- Found by: a developer (a model), at 260,000 hosts.
- Symptom: With 236,000 hosts and the whole cluster on two cores, `/v1/status` took 13 to over 30 s during a fleet-wide start.
- Cause: It compares the hosts in reads of 10,000, and each read waited for the store behind the gate and the permits. Its count of agents waited for a new table of all agents.
- Fix: One scan runs in the background. After 0.5 s, the previous one answers if it had several reads and ended within a minute. The count needs no table.
- Measured side by side, once, with 200,000 hosts on two cores, from their first connection into a start: 13 of 68 requests took over 2 s before, and 4 of 112 after. The slowest took 13 and 16 s.
- What remains: a status without such a previous scan waits, as while all hosts connect for the first time.
- Test: `TestStatusOfALargeFleetDoesNotWaitForABusyStore`, `TestIncrementalViewsOfTheAgentsEqualFullOnes`.
- Cost: on a busy cluster of over 10,000 hosts, the drift in a status can be older by a minute and the duration of a scan.
