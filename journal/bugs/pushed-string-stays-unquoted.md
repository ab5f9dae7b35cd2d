# pushed-string-stays-unquoted (partly fixed)

- Found by: a tester of config files.
- Symptom: The diff of `country: NO` to `country: "NO"` was pushed, the rollout completed, and no file changed. Likewise for a date, `22:22` and a removed tag.
- Cause: A value is JSON text, and the plain `NO` is already the string "NO" in YAML 1.2, so no host had anything to write. The diff's check wrote unconditionally.
- Fix: The check omits the values that the file has, and refuses an edit that would leave a scalar or a name with another type for some reader.
- Open: A hand-written `set: {country: "NO"}` still completes without a write. Reporting the plain `NO` as false would show drift on every host that has it after an upgrade, and be wrong for readers of YAML 1.2.
  Reports would have to carry spellings.
- Tests: `TestCheckEditRefusesAnEditOfOnlyQuotesOrATag`, and the expected failure `TestPlainScalarOfAnotherTypeDiffersFromItsString`, of `internal/push/configfile`. Cost: such a diff is an error.
