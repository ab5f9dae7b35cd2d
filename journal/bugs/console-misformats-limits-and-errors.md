# console-misformats-limits-and-errors

- Found by: an independent tester (a model).
- Symptom: A churn limit was 90.9 on a page and 90 in the CLI. A mistyped service gave "This view is out of date".
- Cause: The console did not round counts down, and took the error of a new request for that of the shown document.
- Fix: It rounds as the CLI does, and shows that error alone.
- Test: `TestScenarioPageExplainsAFailure` (browser) checks the error. The rounding has no test.
