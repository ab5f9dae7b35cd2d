# leading-tab-writes-invalid-yaml

- Found by: an independent tester (a model), as a lead.
- Got: `change diff` printed invalid YAML for a multi-line value that starts with a tab.
- Cause: The encoder writes a block scalar without an indentation indicator.
- Fix: Such a value is double-quoted.
- Test: `TestStringsSurviveWriteYAML`.
