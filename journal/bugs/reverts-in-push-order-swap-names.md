# reverts-in-push-order-swap-names

- Found by: a tester (a model). Commit: 863d700a.
- Severity: wrong config on every host where order matters (first-match rules); otherwise cosmetic.
- Promise: HA6 (a revert restores position and comments).
- Trigger: plain use. Rollout 1 unsets `rules.default`, rollout 2 its predecessor `rules.admin`. Rollout 1 is reverted, then rollout 2.
- Expected: `health, admin, default`.
- Got: `health, default, admin`, and the comment of `default` twice. No drift shows. 9 of 93 random rounds of such reverts had a wrong order or comment, in JSON too; a section that one removal emptied can also move to the end and lose its comment.
- Cause: `describeEntry` (internal/push/configfile/original.go) saves only the successors that a name has at its removal, and `moveLastEntry` appends it if none is left. It uses neither predecessors nor the other key's saved position. K44 is another case: a host whose image never had the name.
- Control: the later rollout is reverted first.
- Repeats: 3 of 3.
- Fix: The agent's [outline](../file-outline.md) keeps removed names at their positions, with their comments. The successors of a name include those.
- Tests: `TestRevertsInAnyOrderRestoreAYAMLFile` of `test/pushsim` ([the search](../file-outline.md)) and `TestRevertsInPushOrderKeepTheOrderOfNames`.
- Limit: If removals have emptied a section, its members' comments can also stay on the next entry after the reverts.
