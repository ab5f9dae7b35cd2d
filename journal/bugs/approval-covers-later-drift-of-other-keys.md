# approval-covers-later-drift-of-other-keys

- Found by a tester of records (a model).
- Symptom: An approval that printed one drifted key opened the gate after all hosts were edited in another.
- Cause: All drift of a service outside the edited keys was one risk.
- Fix: Each distinct value of each drifted key is a risk. Above 1,000 in a service, one risk stands for exactly that set, which bounds the approval's size.
- Test: `TestAnApprovalCoversNoLaterDriftOfOtherKeys` in `test/gate`.
- Cost: A managed value that a host keeps editing voids each approval of its service. `twin config release` ends that.
