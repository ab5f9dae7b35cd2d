# envelope-refuses-review-with-omission

- Found by the fixer of Kubernetes, in a rerun of a case. Fixed.
- Got: A review of manifests with an `envelope` and another changed or unreviewed file failed with `unknown field "envelope" in an edit`.
- Cause: The server merged the client's change with the envelope in each edit.
- Fix: The merge takes the envelope from the fields only.
- Test: `TestReviewWithAnEnvelopeMergesTheChangeOfOtherFiles`.
- Cost: None.
