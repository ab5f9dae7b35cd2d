# admitted-edits-of-sibling-callers-add-up

Found by a developer (a model). The webhook rehearses an edit on top of the admitted edits of its services' callers and callees. Two services that only share a callee, or a caller,
are not rehearsed together until a recording has the first edit, although their effects on the shared service add up.

- Fix: the connected component of the call graph, as for the steps of rollouts. It was first rejected, because one service that all call makes it the whole fleet, so that each modelled
  admission outdates the verdicts of every waiting one. That only costs time: one of them wins each round, and a version without a modelled edit outdates none.

Test: `TestAnEditIsRehearsedOnAdmittedEditsOfAnotherCallerOfItsCallee`. It shows the further rehearsal; no pair of edits that fails only together was searched for.
