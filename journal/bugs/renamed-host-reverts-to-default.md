# renamed-host-reverts-to-default

- Found by an independent tester (a model).
- Symptom: `fleet.yaml` stated a key that no file had. A host was renamed after its push, and the revert wrote the stated value there while it removed the key elsewhere.
- Cause: A renamed host joins with the pushed value in its file. Its own value was then taken from `fleet.yaml`, and from the other hosts' files only if that states none.
- Fix: If most of the overwritten files lacked the key, the host's own value is its absence.
- Test: `TestRevertRemovesAKeyFromARenamedHostIfNoFileHadIt`.
