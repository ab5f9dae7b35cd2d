# review-ignores-reordered-mapping

- Found by: a tester of verdicts (a model), at 3d7a6e8a.
- Got: A commit that only reorders a mapping of an application's file exits with 0, 'No setting differs', although twin change diff refuses it because the order matters and hosts would keep theirs.
- Cause: addFile in internal/fleet/render/accounting.go drops a file if hasEqualValues, which compares unordered maps, before diffFiles sees it. With a stated service (the control) it is diffed.
- Fix: `hasEqualValues` also compares the order and tags of names, so the diff judges the edit.
- Test: TestInertEditsAreJudgedByContent.
- Cost: Sorting a document that no source reads needs an approval.
