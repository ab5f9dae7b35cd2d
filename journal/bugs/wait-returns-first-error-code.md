# wait-returns-first-error-code

- Found by: an independent tester (a model).
- Trigger: `twin rehearsal wait INCOMPLETE_ID UNKNOWN_ID`.
- Got: Exit 2, and no result for the known ID.
- Cause: internal/cli/rehearsal.go returns at the first error, without the results and the highest code so far.
- Fix: An unknown ID counts toward the highest code, and the wait continues.
- Test: `TestWaitContinuesAfterAnUnknownID`.
