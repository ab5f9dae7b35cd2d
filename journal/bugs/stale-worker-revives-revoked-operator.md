# stale-worker-revives-revoked-operator

- Found by a tester of restores (a model); a regression of the workers' archives.
- Symptom: After a restore, a worker that had missed a second rotation returned its archive before any relay. The revoked operator token in it worked.
- Cause: An archive's operator tokens got the current time, so they did not count as the backup's.
- Fix: They wait for a relay's archive, as the backup's tokens do.
- Test: `TestOperatorTokenOfAWorkersOutdatedArchiveWaitsForARelay` in `test/gate`.
- Cost: If all relays stay down, a restore needs a new token in `--operator-token-file`, also if a worker knows the current one.
