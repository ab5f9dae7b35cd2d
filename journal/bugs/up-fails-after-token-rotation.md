# up-fails-after-token-rotation

Found by an independent tester (a model). `twin up` stopped the cluster after two minutes if the first token was revoked.

- Cause: its readiness check used only the token in client.yaml.
- Fix: it falls back to `TWIN_TOKEN`, and the error names both places.
- Test: `TestUpReopensWithARotatedTokenAndExpiredCertificates`
- Cost: none.
