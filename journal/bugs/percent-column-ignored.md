# percent-column-ignored

- Found by: a tester of the operator's tools (a model), at 60fe4f96.
- Got: the columns `caller_fraction (%)` and `error_rate (%)` were ignored without a warning, so 5% became 1 and 0.
- Cause: the unit made the name too long for a misspelling, so it counted as an extra column.
- Fix: the percentage of an absent column is an error that names the remedy, unless the file's format has it.
- Test: TestReaderNamesLineAndCause.
- Cost: such a file is refused until its column is renamed.
