# older-snapshot-keeps-later-secret (open)

Found by a developer (a model), while fixing [later-secret-stays-in-answers](later-secret-stays-in-answers.md). A viewer can
download a snapshot that was stored before a key became secret, and read the key's value from fleet.yaml or from a push.

- Cause: a snapshot is redacted once, when it is built.
- Why an answer cannot be redacted: a chunk's name is the hash of its bytes, which every client verifies. A rewritten snapshot has
  another ID, for which no verdict holds. Refusing the chunk would end `twin replay` and `twin explain` for all earlier rehearsals.
- Workaround: replace the value, which viewers could read before, or delete those snapshots.
- Test: `TestLaterDeclarationHidesAValueInEarlierSnapshots`, an expected failure.
