# integer-names-pushed-as-strings

- Found by: an independent tester (a model).
- Got: A new entry `500` beside `404` reached hosts as `"500"`, and so did the existing names inside an edited list.
- Cause: Keys and JSON values have only strings as names.
- Fix: An agent gives a new name the type of its siblings if all are integers or booleans. `change diff` refuses any other edit that would alter a name's type, and a change refuses such a name inside a list.
- Test: `TestDiffOfAnApplicationFileReproducesItOrFails`, `TestNamesInsideAValueMustBeStrings`, `TestWriteValuesKeepsYAMLValuesAndComments`.
