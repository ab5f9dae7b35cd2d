# submodule-update-undetected

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: The chart is in a submodule, which Argo CD checks out by default. A commit moves the submodule to a revision that cuts 6 replicas to 1.
- Got: Exit code 0, "No setting differs", and nothing under *Not reviewed*.
- Cause: internal/fleet/render/checkout.go, `checkOut` leaves a submodule empty. internal/fleet/render/render.go, `addFile` drops its path, which has no document's extension.
- Fix: A changed submodule needs an approval.
- Test: TestSubmoduleNeedsAnApproval.
- Cost: See [the design](../review-accounting.md).
