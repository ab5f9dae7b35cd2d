# conditional-template-is-not-reviewed

Found by an independent tester (a model). A chart got a VirtualService with a timeout of 1 ms, under `if .Capabilities.APIVersions.Has`. `twin review` said that nothing differs, and exited with 0.
So it did for an object under `if .Release.IsUpgrade`, and for one in `crds`. The webhook gates none of those kinds.

- Cause: `helm template` without a cluster renders an installation with the built-in APIs only.
- Fix: a second rendering satisfies the conditions that the templates name, and adds the objects that the first lacks.
- Rejected: rendering only that way. A chart can choose a workload's fields by the APIs of OpenShift, and the webhook would refuse the real ones.
- Later, by another tester: one condition that did not render, as with a `required` value under OpenShift's API, hid the objects of all others. Only that condition is now dropped.
- Remains: conditional fields of an unconditional object, and `lookup`. The manual states both.
- Test: `TestObjectsThatDependOnTheClusterAreReviewed`
- Since 0.6.0: In a review, a differing conditional field needs an approval, and so does the edit of a template with `lookup`, or of values that it names (TestEveryChangedFileIsAccountedFor).
