# viewer-reads-password-in-url

- Found by a tester of workflows (a model), at 60fe4f96.
- Got: viewers read a URL's password, an `api_key`, and a password in XML (K115).
- Cause: only four words in a name made a value secret.
- Fix: further names do, and so does the form of a value. No library fitted: the rules decide a snapshot's content and a change's digest, so they must not change with a dependency, and `api/spec` is imported by users' programs.
- Test: TestCredentialsAreSecretByDefault.
- Cost: more keys are secret, and need `secret: false` to be shown.
