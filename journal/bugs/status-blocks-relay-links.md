# status-blocks-relay-links

- Found by: a run at 470,000 instances on nine machines.
- Symptom: The leader spent half a core on `twin status`, while a stage after a halt applied about 20 hosts a second. The relays had faults of their own in that run, so this one's share is unknown.
- Cause: A status and a halt's progress visited all hosts under the mutex that the relays' links and the permits need.
- Fix: Disconnected hosts, clones and expiring certificates have indexes. A halt's progress scans a copy, and the comparison of the hosts' values reads 10,000 at a time.
- Test: `TestIncrementalViewsOfTheAgentsEqualFullOnes` checks the indexes of hosts and certificates. No test measures how long the mutex is held.
- Cost: the parts of a status or a rollout's document on more than 10,000 hosts can be from different moments.
