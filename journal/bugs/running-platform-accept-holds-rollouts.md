# running-platform-accept-holds-rollouts

- Found by: a tester of verdicts (a model). A regression of platform-and-controllers-lack-references.
- Symptom: While an approved `accept` of a platform key was being rolled out, or after its abort, the stages of harmless rollouts failed with its harm.
- Cause: The control had the running value and the reference the old one. Only a service whose own hosts held an accepted rollout's values was exempt.
- Fix: An unfinished or aborted `accept` covers all its accepted services once any host has its values. The platform's baseline is then its current config.
- Test: `TestAStageIsNotChargedWithAnUnfinishedAccept`.
- Cost: None measured.
