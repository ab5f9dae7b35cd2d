# host-returning-during-revert-gets-wrong-order (open)

- Found by an independent tester (a model), in an unreleased fix.
- Symptom: A host misses one revert, and returns during the revert of its prerequisite. It gets the second first, and reloads a failing config.
- Cause, from reading: `isLaterRevertPending` checks only the hosts that are connected at the request, and a reverse stage may reach a host that lacks a newer revert.
- Fix: None has been tried. That stage should carry the newer revert.
- Test: The case of this name in test/knownbugs, an expected failure.
