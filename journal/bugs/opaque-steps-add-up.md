# opaque-steps-add-up (known bug 4, open)

- Found by a reviewer (a model) of the verdict rule, before a6dcb8e.
- Symptom: Each of several opaque changes is rehearsed with one envelope, though together they may use several.
- Cause: twin does not know how much of its envelope a completed rollout used. Only a later recording shows it.
- Considered: Charging the whole envelope of each push that the recording does not reflect. The test shows the result: the third version of a service at 45% CPU would fail, whatever the versions cost. A fix needs the live stages' measurement in the ledger; that has not been tried.
- Test: `TestStepsOfAnOpaqueKeyAddUp`, an expected failure.
