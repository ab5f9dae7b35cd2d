# overlay-hides-deployed-plain-manifest

- Found by: a tester of the review's fixes. Those had caused it: 0.5.0 exits with 2.
- Symptom: Once a development overlay listed a deployed plain manifest and overrode its replicas, a cut from 6 to 1 in that manifest exited with 0.
- Cause: An included chart or kustomization is checked for edits that no includer shows, but an included file was only dropped.
- Fix: Files get the same check.
- Test: `extended plain manifest` of `TestEveryChangedFileIsAccountedFor` in `test/review`. Cost: such an edit needs an approval.
