# interrupted-first-up-never-starts

Found by an independent tester (a model). `twin up` failed after its first run was killed.

- Cause: the first file counted as proof of completion.
- Fix: renaming `.incomplete-init` to client.yaml commits; until then a rerun starts over.
- Test: `TestInterruptedInitializeIsRepeated`
- Cost: none.
