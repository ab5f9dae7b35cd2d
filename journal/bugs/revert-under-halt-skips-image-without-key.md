# revert-under-halt-skips-image-without-key

- Found by: a tester of the push's fixes (a model), at 0aa80a83.
- Symptom: A rollout had set one key and removed another. After a halt and its revert, a new host with that config in its image kept it until the resume.
- Cause: The return of a removed key never counted as part of a revert, so it was a halted catch-up, which stopped the whole write.
- Fix: It counts as one if that revert has withdrawn the key's removal.
- Test: `TestRevertUnderAHaltReachesImagesWithItsRemoval`
- Cost: Under that halt, a new host whose image never had the key also gets it, in a reverse stage.
