# token-pin-is-no-secret

- Found by a reviewer (a model), in an unreleased fix.
- Symptom: A value with `--token-pin=123456` reached viewers, snapshots and workers.
- Cause: [That fix](max-tokens-argument-survives-revert.md) took every number of up to seven digits for a quantity if its name continued after `token`.
- Fix: From four digits on, the name must be that of a count, a size or a duration.
- Failed attempt: a pattern for parts of names took `agent` for `age`, and lacked ports. An independent tester (a model) found that; whole words now decide.
- Test: `TestNumberOfATokenIsSecretUnlessItsNameIsAQuantity`.
