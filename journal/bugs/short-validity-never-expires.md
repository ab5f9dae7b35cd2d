# short-validity-never-expires

Found by a model that read the code. `twin token create --validity 500us` made a token without an expiry.

- Cause: the CLI rounded the value down to 0 ms, which means no expiry.
- Fix: it refuses a fraction of a millisecond, as the API does.
- Test: `TestUpReopensWithARotatedTokenAndExpiredCertificates`
- Cost: none.
