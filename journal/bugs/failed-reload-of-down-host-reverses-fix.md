# failed-reload-of-down-host-reverses-fix

- Found by: a tester (a model) who ended outages by the incident guide.
- Symptom: `systemctl reload` fails for a stopped unit, which reversed the fix within a second.
- Cause: A failed reload counted whatever the host's past, and was never repeated.
- Fix: A host that was down stays down after a failed reload, and its agent repeats the reload. See [the two baselines](../outage-two-baselines.md).
- Test: `TestFailedReloadOfADownHostReversesNoFix`, `TestFailedReloadOfAServiceThatWasDownIsRepeated`.
- Cost: An invalid value on a down host is no longer reversed at once.
