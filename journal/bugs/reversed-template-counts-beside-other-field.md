# reversed-template-counts-beside-other-field

- Found by: a tester of the Kubernetes fixes (a model). Open; no fix was tried.
- Got: A reverted CPU cut still fails related stages until the next recording, if its commit also edited a field such as `minReadySeconds`.
- Cause: A reversal restores only the template, and a review stores one edit for the whole workload.
- Test: `TestReversedTemplateDoesNotCountBesideAnotherField`, an expected failure.
