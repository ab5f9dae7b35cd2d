# absent-host-keeps-tag-of-removed-mapping (open)

- Found by: a tester of config files (a model).
- Symptom: `store: !Vault {path: db}` is removed, and then `store.path` is set. Only a host that missed both has the tag, without drift.
- Cause, by reading: `isRestyled` compares the tags of parents only for leaves with equal values, and the catch-up sets only the member.
- Attempts: None, for lack of time.
- Expected failure: `TestAbsentHostLosesTheTagOfARemovedMapping` of `test/pushsim`.
