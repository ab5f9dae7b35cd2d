# late-admission-escapes-its-mutex

- Found by a review of the code (a model), at 60fe4f96.
- Got: two modelled Kubernetes edits could each pass without the other, if the commit of one outlasted its timeout (K26).
- Cause: only a mutex ordered them.
- Fix: such an admission has a sequence number, which the ledger checks, with its approvals and the policy revision.
- Test: TestACommandIsRefusedOnceItsPremisesAreOutdated.
- Cost: none.
