# application-boolean-words

- Found by: an independent tester (a model).
- Got: `tracing: on` passed where `tracing: true` failed.
- Cause: the word was a string, so the effect `value == true` did not apply.
- Fix: Unquoted booleans, base-60 numbers and dates of YAML 1.1 are refused for application keys. Cost: such files need quotes.
- Test: `TestScalarsThatReadersDisagreeOnNeedQuotes`.
