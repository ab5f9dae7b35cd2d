# unstored-edit-refuses-its-correction

- Found by a tester of the webhook (K54). Fixed.
- Got: A cut of CPU whose write was refused or reversed counted against its own correction.
- Cause: Every admission counted until the next recording.
- Fix: An admitted edit of a pod's spec does not count for one that has the same old values in those fields. A pod template that its rollout has reversed counts for no change.
- Open: A write that is not staged, and that the API server refuses after the webhook, still counts for other changes than incidents. twin would need the controller's report of each stored object.
- Tests: `TestAnEditIsNotRehearsedOnOneThatWasNeverStored`, `TestReversedTemplateDoesNotCountForOtherChanges`.
- Cost: None.
