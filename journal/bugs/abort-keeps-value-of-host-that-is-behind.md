# abort-keeps-value-of-host-that-is-behind

- Found by: an auditor (a model), in `history/audit` with seed 106.
- Symptom: A sets a key, a host is reimaged without it, and B, which removes the key, is aborted before any stage. The host gets an override of B, and is no longer behind.
- Cause: `abortRollout` takes every host with the rollout's values for a holder.
- Attempt: none. Requiring a write in `Host.LastChanges` would miss the hosts whose stages a restore has lost.
- Test: `TestHostThatIsBehindCatchesUpAfterAnAbortThatHasNotReachedIt`, an expected failure.
