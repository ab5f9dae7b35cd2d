# up-never-renews-certificates

Found by a model that read the code. A cluster of `twin up` could not start after a year.

- Cause: only the stand-in agents got a new certificate, on every start and whichever authority they trusted.
- Fix: at the start and hourly, certificates of the directory's authority that expire within 30 days are renewed.
- Test: `TestUpReopensWithARotatedTokenAndExpiredCertificates`
- Cost: none.
