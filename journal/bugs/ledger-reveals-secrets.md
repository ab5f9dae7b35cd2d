# ledger-reveals-secrets

- Open. Found by a reviewer (a model). It is K69.
- Symptom: Whoever has a server's disk or a backup reads the secret values and the key of enrollments. Whoever replays a rehearsal runs its snapshot's executables.
- Secrets: A server must give the values to hosts after an unattended restart, and a backup must restore them after every disk is lost. A key beside the data protects nothing, so encryption needs a key that operators keep elsewhere, which is a feature. A cookie of the console [no longer](console-script-creates-token.md) downloads a backup.
- Replay: It must repeat the controller's decisions for inputs that no record holds, such as those of further seeds, so it needs the executable. Only an operator can store one, and it runs without network, writes or the user's files, or not at all.
- Test: `TestTheLedgersFilesHaveNoSecretValue` in `test/gate`, an expected failure.
