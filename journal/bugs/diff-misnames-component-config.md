# diff-misnames-component-config

- Found by: an independent tester (a model), as a lead.
- Got: `twin change diff` gave keys such as `kubeletconfiguration..maxPods`.
- Cause: A component's config file has a kind, so it counted as an object with an empty name.
- Fix: A single document without `metadata`, `spec` or `items` is an application's file.
- Test: `TestDiffGivesEachEditItsServiceAndMeaning`.
