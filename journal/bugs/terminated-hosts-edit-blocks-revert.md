# terminated-hosts-edit-blocks-revert

- Found by: a tester of recorded histories (a model), at 47b591d7.
- Symptom: An adoption took the edit of a terminated host. The revert of that key was then refused as adopted, although no document showed the value.
- Cause: The adoption, the capture and the check of a revert read the records of departed hosts.
- Fix: The drift of a departed host is neither adopted nor captured, and its overrides refuse no revert.
- Test: `TestEditOfADepartedHostRefusesNoRevert` and `TestLostValueOfADepartedHostRefusesNoRevert`
- Cost: None, since [a revert keeps those overrides](revert-overwrites-offline-hosts-adopted-value.md).
