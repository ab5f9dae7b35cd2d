# built-in-keys-accept-octal

- Found by: an independent tester (a model).
- Trigger: `concurrency: 010` or `1_000` in a change; `replicas: 10` to `010` in a manifest, which a YAML 1.1 reader takes as 8.
- Got: They are accepted as 10 and 1000, and `change diff` reports no difference.
- Cause: internal/fleet/spec/value.go and `getQuantity` in internal/fleet/manifest/fields.go parse the text with `strconv.ParseFloat`, without the check of `convertScalar`.
- Fix: Every number with a leading zero, prefix or underscore is refused.
- Test: `TestScalarsThatReadersDisagreeOnNeedQuotes`.
