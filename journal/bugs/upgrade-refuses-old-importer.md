# upgrade-refuses-old-importer

- Found by: a tester of upgrades (a model), as part of K114.
- Symptom: Upgraded servers refused the recordings of an importer of the earlier release, so the newest one aged until rollouts stopped.
- Cause: An upload had to pin the current model version, although a stored recording of an earlier one gets a copy at its first use.
- Fix: A recording of 0.4.0 or 0.5.0 is accepted, and gets that copy.
- Test: `TestRevertIsRehearsedAndImportsContinueDuringARollingUpgrade` of `test/gate`.
- Cost: Each such recording is listed twice.
