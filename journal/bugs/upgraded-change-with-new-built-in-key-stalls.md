# upgraded-change-with-new-built-in-key-stalls

- Found by an independent tester (a model).
- Symptom: a6dcb8e had pushed `live_before_ready: strict`. After the upgrade, that rollout and the catch-ups behind it waited without end.
- Cause: Its stored change was decoded with the type of the new built-in key.
- Fix: In a stored change, such a key is an opaque one under another name. The hosts get their values from the ledger's edits, which keep the name.
- Tests: `TestRolloutOfAKeyThatIsNowBuiltInContinuesAfterAnUpgrade`, `TestStoredChangeKeepsAKeyThatIsNowBuiltInAsAnOpaqueOne`.
