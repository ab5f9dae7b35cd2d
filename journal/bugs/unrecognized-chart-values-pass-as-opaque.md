# unrecognized-chart-values-pass-as-opaque

- Fixed. A chart's values with an unusual file name and none of the usual fields, such as `sizing: {pods: 1}`, were an application's file, and passed inside the envelope.
- Cause: the diff guessed a file's role from its name and content, and no list of names is complete.
- Fix: the fleet decides. The import marks each workload with `pod.workload_kind`, the diff of an application's file has `from_file`, and the verdict makes the undeclared
  opaque keys of both together unverified. A file below a `Chart.yaml` counts as a chart's without an import too. `twin review` renders charts, and guesses nothing.
- Rejected: a marker key, which agents would write into the application's file; an approval for every unknown key of a workload, which would block hand-written changes.
- Limit: a copy of such a file outside its chart, for a fleet that was not imported from Kubernetes, cannot be told from an application's file.
- Tests: TestFileOfAChartIsNoApplicationFile, TestKeyOfAFileIsUnverifiedForAKubernetesWorkload.
- Since 0.6.0: In a review, a file that a deployer or a tool such as Helmfile passes to a chart needs an approval, whatever its name and fields (TestEveryChangedFileIsAccountedFor).
  So does a file with the name of a chart of the repository, or with the top-level names that its templates read (TestValuesWithTheNameOfAServiceNeedAnApproval).
