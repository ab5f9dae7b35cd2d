# absent-host-misses-push-beside-prefix

- Found by: a tester of config files (a model).
- Symptom: `org` is pushed beside `"org.hibernate"` and `"org.spring"`. A host that was away during a push of `"org.spring"` never got it, and showed drift for both names.
- Cause: The second start captures their mapping. The host's last report covered `level.org`, whose value omits the names beside it, so they counted as absent from its file, and at its return as edits.
- Fix: `Host.newReportTest` does not count those names as reported, in a capture and in the comparison of two reports.
- Test: `TestAbsentHostGetsThePushOfADottedNameBesideItsPrefix` of `test/pushsim`.
- Cost: One lookup for each reported root at such a comparison.
