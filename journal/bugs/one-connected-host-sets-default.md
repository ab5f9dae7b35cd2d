# one-connected-host-sets-default

- Found by: a tester of recorded histories (a model), at 47b591d7.
- Symptom: Four of five hosts were disconnected at a key's first start. The fifth one's node ID became the default, which every new host got.
- Cause: A host that had not reported a key was no part of the total.
- Fix: A host of the fleet counts against every majority in a new key that it has not reported, also if it has no agent yet.
- Test: `TestDisconnectedHostsCountAgainstTheDefaultOfANewKey`
- Cost: If half of a service's recorded hosts cannot report at that start, the key has no default unless `fleet.yaml` states one. A revert [repeats the vote](absent-host-makes-revert-delete-key.md).
