# adopted-yaml-boolean-becomes-string

Also `adoption-changes-yaml-value`.

- Found by: a tester (a model). Commit: 60fe4f96.
- Severity: wrong value on hosts
- Symptom: After 'twin config adopt' of a hand-edited 'debug: no', a new host gets the string "no", which is true for the application; no drift shows
- Promise: CF8 and CF2 (a new host gets the committed value, which adoption takes from the hosts). twin refuses `no` in a change for this very reason.
- Trigger: Plain use. An operator edits `debug: no` (or `off`) in the YAML files, adopts it, and a host joins. By the code, a tagged value such as `!ENV DB_URL` likewise reaches new hosts as the literal `"DB_URL"`.
- Got: PyYAML reads `[False, False, 'no']`; `drift_count` is 0. The new host got it at once, outside any budget.
- Cause: internal/push/configfile/json.go, `appendScalar` reports the plain scalar as the JSON string `"no"`, adoption commits that, and `convertJSON` writes strings in quotes. It shares the root with pushed-string-stays-unquoted. The case also accepts a refused adoption.
- Control: the edit is `debug: false`.
- Repeats: 2 of 2.
- Fix: Agents report the [styles](../value-styles.md) of such values. A capture stores those of most hosts with the value, and a permit carries them.
- Tests: `TestNewHostGetsTheTypeOfAnAdoptedValue` and `TestNewHostGetsTheStyleOfMostHosts` of `test/pushsim`.
- Cost: a field of requests, permits and leaves, which is empty for other values. Both agents and the leader need 0.6.0.
