# A stage passes on hosts from which its secret is withheld

- Found by an independent tester (a model).
- Trigger: two hosts moved to web since the last recording. A rollout sets a secret key of web, one host per stage.
- Got: their stages show 1 of 1 confirmed and pass, though nothing was written, so such a host can be the canary. The rollout completes with `updated_host_count: 4`, and two hosts have the old secret (they are also listed as behind).
- Cause: internal/push/rollout/reconcile.go, reconcileLayer leaves withheld keys out of lackingKeys, and so reports IsApplied.
- Fix: Forward stages leave such a host out. If one is listed, it gets none of the change's keys and does not confirm.
- Test: TestStageGivesNothingToAHostWhoseSecretIsWithheld, TestStagesOfASecretLeaveOutAHostOfAnotherRecordedService.
