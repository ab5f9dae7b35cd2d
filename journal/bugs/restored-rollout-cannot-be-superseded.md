# restored-rollout-cannot-be-superseded

- Found by: a tester of recovery (a model). A regression of [another fix](superseding-retry-skips-last-bake.md).
- Symptom: After a restore, `--supersede` with the value that a lost rollout had written was refused because "every host has these values".
- Cause, fix and test: those of [offline-canary-refuses-superseding-fix](offline-canary-refuses-superseding-fix.md). No host has both rollouts' values.
- Cost: None.
