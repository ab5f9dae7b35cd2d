# revert-of-mapping-quotes-yaml-member

- Found by: an independent tester (a model).
- Symptom: `tls: off` came back as `"off"` when its mapping and the member were reverted.
- Cause: The permit also had the member, which was written over the restored mapping.
- Fix: A member that the restored mapping already has is not written.
- Test: `TestRestoredMappingKeepsTheSpellingOfAPermittedMember`.
