# names-within-secret-mapping-are-shown

- Partly fixed. Found by a tester of records (a model).
- Symptom: A mapping such as `{TOKEN: role}` was declared secret, and a viewer read each token in `twin status`, `twin config show` and `twin rollout show`. So did a hand-edited `password: {abc}`.
- Cause: A mapping becomes one key for each member, and only values were redacted.
- Fix: Edits, configs, overrides, drift and adoptions show `PARENT.(secret)` for an undeclared member of a mapping that is declared secret. In the drift of a key that no config has, a secret name of the parent suffices. Otherwise it does not, because an approver must tell `credentials.user` from `credentials.host`.
- Remaining: The input of a rehearsal, the snapshots that pin the config, the reason of an unverified key and some refusals name the key.
- Rejected: Sealing the names at submission leaves those of the hosts in snapshots. One name for all members there would hide from a start that another rollout has changed its member. A plain hash confirms guesses. A fix needs names under a keyed hash in both changes and snapshots, which changes their stored form.
- Test: `TestNoDocumentShowsANameWithinASecretMapping` in `test/gate`. `TestTheInputOfARehearsalHasNoNameWithinASecretMapping` is an expected failure.
- Cost: Two edits within one secret mapping look alike, unless `fleet.yaml` declares their keys.
