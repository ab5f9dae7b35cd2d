# dotted-name-pushed-as-nested

- Found by: an independent tester (a model).
- Trigger: Add a member with dots in its name, such as `b.example.com: 20` or a logger name, to an application's file; `change diff`, rehearse, push.
- Got: The rollout completes, and every host has `b: {example: {com: 20}}`. The two different files give the same change and digest.
- Cause: internal/fleet/manifest/fields.go joins names with dots without escaping; internal/push/configfile/tree.go nests a new key at every dot.
- Fix: `change diff` refuses a member that an agent would write to another path.
- Test: `TestDiffGivesEachEditItsServiceAndMeaning`.
