# stored-value-of-new-built-in-key-blocks-rehearsals

- Found by an independent tester (a model), as a lead.
- Symptom: A `fleet.yaml` of a6dcb8e had `live_before_ready: sometimes`. After the upgrade, `twin config show` and all rehearsals failed on its recording.
- Cause: A stored value that does not suit a new built-in key was left out only if that key was declared, which a6dcb8e did not require.
- Fix: It is left out for each key that is new since, also among the imported settings. A declaration in another spelling no longer makes the snapshot unreadable.
  Neither does a controller's own setting `repair.startup_timeout`, which stays that controller's.
- Tests: `TestStoredConfigWithAnApplicationKeyThatIsNowBuiltInResolves`, `TestStoredControllerKeepsASettingWhoseNameIsNowBuiltIn`.
