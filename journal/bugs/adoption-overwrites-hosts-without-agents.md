# adoption-overwrites-hosts-without-agents

- Found by: a tester of the push's fixes (a model), at 0aa80a83. It was a regression of [one-connected-host-sets-default](one-connected-host-sets-default.md).
- Symptom: All four hosts had 5, and `fleet.yaml` 1. After an adoption with agents on two, the other two got 1 as soon as they had agents.
- Cause: The unreported hosts denied the majority, so `fleet.yaml` set the default. They then joined like new hosts.
- Fix: A capture marks the keys that the unreported hosts could have decided (`Service.ProvisionalPaths`). In those, the first report of a recorded host is drift if it differs from the default, or an own value if a rollout has decided the key since.
- Test: `TestRecordedHostWithALateAgentKeepsItsValueAfterAnAdoption`
- Cost: It takes a second adoption to change the default. Until then, a host that no recording lists gets the value of `fleet.yaml`.
