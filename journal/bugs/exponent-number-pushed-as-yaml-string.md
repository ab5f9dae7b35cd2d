# exponent-number-pushed-as-yaml-string

- Found by: an independent tester (a model).
- Symptom: PyYAML read the pushed number `1e-05` as a string.
- Cause: a float of YAML 1.1 needs a point and a signed exponent.
- Fix: the agent writes such a number with the tag `!!float`, which keeps its digits.
- Test: `TestNumberWithAnExponentIsANumberInYAML11`.
