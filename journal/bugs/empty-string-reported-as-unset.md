# empty-string-reported-as-unset

- Found by: an independent tester (a model).
- Got: `set: {key: ""}` was reported as `-> (unset)`.
- Cause: `spec.Value` had the same text for the empty string and for no value.
- Fix: The empty string keeps its quotes. Its JSON, and so every digest, is unchanged.
- Test: `TestStringsSurviveWriteYAML`.
