# yaml-off-pushed-as-string

- Found by: an independent tester (a model).
- Trigger: Edit `maintenance_mode: on` to `off` (or `yes`, `no`) in an application's YAML file; `change diff`, rehearse, push.
- Got: The rollout completes, and every host has the quoted string `"off"`, which a YAML 1.1 application reads as a truthy string instead of false.
- Cause: internal/fleet/spec/value.go takes the plain scalar as a string, and internal/push/configfile/json.go quotes it.
- Fix: Unquoted booleans, base-60 numbers and dates of YAML 1.1 are refused for application keys. Cost: such files need quotes.
- Test: `TestScalarsThatReadersDisagreeOnNeedQuotes`.
