# admitted-edits-of-sibling-callers-add-up (open)

Found by a developer (a model). The webhook rehearses an edit on top of the admitted edits of its services' callers and callees. Two services that only share a callee, or a caller,
are not rehearsed together until a recording has the first edit, although their effects on the shared service add up.

- Rejected: the connected component of the call graph. One service that all call makes that the whole fleet, so each modelled admission would outdate the verdicts of every waiting team.
- Not built: a queue of admissions, which would bound that wait.

Test: `TestAnEditIsRehearsedOnAdmittedEditsOfAnotherCallerOfItsCallee`, an expected failure. It shows the missing rehearsal; no pair of edits that fails only together was searched for.
