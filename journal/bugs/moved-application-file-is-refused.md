# moved-application-file-is-refused

- Found by: a tester of verdicts (a model), at 3d7a6e8a.
- Got: git mv of an application's file (config/web.yaml to apps/web.yaml, or to web.yml) exits with 2, 'gets edits from two files'; no approval can pass it.
- Cause: addFile in internal/fleet/render/accounting.go lists a removal and an addition, and MergeChanges refuses both. Splitting the commit would rehearse the removal of all keys.
- Fix: The removal and the addition of one service's file are one edit, from the old file to the new one.
- Test: TestInertEditsAreJudgedByContent.
- Cost: None.
