# reverts-leave-quotes-on-joined-host

- Found by: a tester of config files (a model).
- Symptom: Files have `cache: off`. A host joins after pushes of `"on"`, `"off"` and `"auto"`. After all reverts it alone has the string `"off"`, without drift.
- Cause (by reading): Its only saved spelling of that JSON text is the pushed one, which takes precedence over the permit's style.
- Fix: [a spelling belongs to a source](../value-sources.md). One from another source gives a revert only its position and comments.
- Test: `TestRevertsGiveAJoinedHostThePlainValue` of `test/pushsim`. The design has the cost.
