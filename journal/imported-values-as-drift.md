# Imported values as drift

A rollout set `autoscaler.max_hosts` to 30, someone lowered the live limit to 8, and the next import said so. A recording never overrode a pushed value, so a change
that fails with 8 hosts passed, and nothing showed the difference.

| Option | Result |
|---|---|
| The newer of import and push wins | Rejected. A stale `imported.yaml` would silently undo a push, and agents would be told to write a value that nobody rehearsed. |
| The difference is drift | Chosen. Approvals, adoptions and the display exist, and the stages are rehearsed with the observed value. |

`drift.FindImported` is the whole rule. It takes the imported values, their time, and for each key the expected values and the time of its last change.

- The time of an import is the recording's last sample, at which it evaluates its instant queries. There is no grace period: false drift after a slow controller ends with the next import, while a missed difference opens the gate.
- A revert is a change too. Without that, the newest import, made while the pushed value held, was drift after each revert.
- Values are compared after effects and the conversion of the CPU target's capacity, because an import reports those results.
- An import measures the startup time and computes the target, so exact equality would make those permanent drift. The tolerances of 10% and 1% were chosen, not measured.
- An adoption commits the imported value. Hosts whose files have the pushed one get it in catch-up stages. An exception for those hosts was rejected, because the model gives a host's autoscaler keys to its whole service.
