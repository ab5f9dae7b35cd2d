# umbrella-hides-edit-of-dependency

- Found by: a tester (a model). The variants were leads of a developer (a model), and all reproduced.
- Got: "No setting differs" for a cut from 6 replicas to 1 in a chart that production deploys alone, because a preview's umbrella overrides the count.
  The same held for an overlay named `shared` or below `base`, for a base that a script applies, and for a dependency to which Argo CD gives values. An edit of the includer's own count also hid the cut.
- Cause: An included source counted as never deployed by its kind or its name, and any difference in the same field counted as showing its edit.
- Fix: Only a source at or below `base` or `bases` is exempt, if it extends no sibling and no deployer or command names it. An includer with edits of its own must show the same value. A deployed one gets the checks of any source.
- Test: `TestIncluderHidesNoEditOfASourceThatMayBeDeployedAlone`. `TestChartIsRenderedWithItsDependencies` expected the bug: its repository differs from the tester's only in prose.
- Cost: An edit of a dependency that no umbrella shows needs an approval, unless `ignore` names the dependency.
