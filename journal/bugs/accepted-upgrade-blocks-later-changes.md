# accepted-upgrade-blocks-later-changes

- Found by: a tester of verdicts (a model).
- Symptom: After an upgrade of a controller completed with an `accept`, harmless changes failed with `earlier_steps`.
- Cause: The baseline always had the controllers of `fleet.yaml`. The platform's accepted reference did not reach the snapshot.
- Fix: The mix states the accepted controllers, and the baseline has them. An `accept` always covers its change's edits of the platform.
- Test: `TestAnAcceptMovesTheBaselineOfAController`, `TestTheBaselineHasAnAcceptedController`.
- Cost: The manifest of a derived snapshot has the field `accepted_controllers` after such a rollout.
