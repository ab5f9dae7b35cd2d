# new-host-keeps-removed-dotted-names (partly fixed)

- Found by: the [search of YAML files](../file-outline.md), in 3 of 300 seeds of that section.
- Symptom: One rollout removes `level.org`, and with it the dotted name `org.spring`. A later one gives `level.org` a value. A new host whose image has that name keeps it, without drift.
- Cause: Only `level.org` is managed. Its value leaves dotted names beside it and hides them from reports, and the committed config no longer has the removal.
- Attempt, on paper: managing `level` from the first rollout on. Its spelling is known only after the hosts have reported the key, and a capture of `level` without a further round of reports would delete its other members on new hosts.
- Fix: A value that follows a rollout's removal has `replaces_names`, and passes that on to later values. A host that still has members of the key gets the removal of each as a key of its own.
  The search no longer excuses the sequence.
- Test: `TestHostThatMissesTheRemovalOfDottedNamesLosesThem` of `test/pushsim`.
- Cost: One optional field of a setting, and one more round of reports for such a host.
- Open: An image that also has a value of `level.org` hides the names beside it from every report.
- Failed attempt: Managing `level` from the later rollout on fixed that, and lost values: the hidden names are saved only by the agents, so the capture took them for absent, and the revert of the removal omitted them. It was undone.
- Expected failure: `TestNewHostLosesTheRemovedDottedNamesBesideAValueOfItsImage`.
