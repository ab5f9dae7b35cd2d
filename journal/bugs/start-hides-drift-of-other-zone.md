# start-hides-drift-of-other-zone

- Found by: the checker of [recorded histories](../audit-of-edits.md) (K98), and reproduced by a developer (a model).
- Symptom: An approved start in one zone ended the drift of its key in every zone. No history listed any edit that a start had committed, so a later revert seemed to write a value that nobody had chosen.
- Cause: `capturePaths` saved the drift of all hosts, and recorded no event.
- Fix: A start leaves the drift of the zones that it does not edit. It records the keys that it saves as an `adopted` event of its rollout.
- Test: `TestStartKeepsTheDriftOfOtherZones` and `TestHistoryHasTheEditsThatAStartSaves`
- Cost: The next zone's start needs its own approval of that drift. Receivers of the webhook get `adopted` events with a `rollout`.
