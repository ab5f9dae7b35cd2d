# new-host-keeps-removed-dotted-names (open)

- Found by: the [search of YAML files](../file-outline.md), in 3 of 300 seeds of that section.
- Symptom: One rollout removes `level.org`, and with it the dotted name `org.spring`. A later one gives `level.org` a value. A new host whose image has that name keeps it, without drift.
- Cause: Only `level.org` is managed. Its value leaves dotted names beside it and hides them from reports, and the committed config no longer has the removal.
- Attempt, on paper: managing `level` from the first rollout on. Its spelling is known only after the hosts have reported the key, and a capture of `level` without a further round of reports would delete its other members on new hosts.
- Expected failure: `TestNewHostLosesTheDottedNamesThatARolloutHasRemoved` of `test/pushsim`.
