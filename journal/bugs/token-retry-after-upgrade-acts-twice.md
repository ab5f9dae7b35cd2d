# token-retry-after-upgrade-acts-twice

- Found by: an independent tester (a model).
- Symptom: A request for a token, retried after the upgrade, created a second one.
- Cause: A regression of [retry-acts-twice](retry-acts-twice.md): the token's ID came from the new request ID, and no stored outcome led to the old one.
- Fix: The ID is again that of older releases, unless that token has another validity.
- Test: `TestTokenRetryFindsTheTokenOfAnOlderRelease`.
