# controller-default-reveals-secret

Found by a developer (a model). With `settings: {autoscaler.api_token: VALUE}` in a controller's declaration, `twin config show` printed `(secret)`.
A viewer read the value in `twin config export`, the snapshot and an upgrade's `/input`, and the workers got it.

- Cause: redaction and sealing covered the values of services and edits, but not the defaults that a controller declares.
- Fix: they cover those too. An empty default stays empty.
- Failed attempt: a placeholder in a submitted change. `twin rollout start --change` could then not compute the file's digest, so it is a reference.
- Test: `TestSecretDefaultOfAControllerSettingIsRedacted`
- Cost: a controller that needs the text default of a setting with a name such as `token_mode` needs `secret: false` for it.
