# pushed-string-stays-unquoted

- Found by: a tester of config files.
- Symptom: The diff of `country: NO` to `country: "NO"` was pushed, the rollout completed, and no file changed. Likewise for a date, `22:22` and a removed tag.
- Cause: A value is JSON text, and the plain `NO` is already the string "NO" in YAML 1.2, so no host had anything to write. The diff's check wrote unconditionally.
- Fix: The check omits the values that the file has, and refuses an edit that would leave a scalar or a name with another type for some reader.
- Remainder: A hand-written `set: {country: "NO"}` still completed without a write, and so did the join of a host whose image had the plain `NO`.
- Fix: Agents report [styles](../value-styles.md). A start refuses a value that a host has with another type. A new or reimaged host's value of another type counts as missing, so it gets the write.
- Tests: `TestCheckEditRefusesAnEditOfOnlyQuotesOrATag` of `internal/push/configfile`, and `TestPushOfAStringThatAHostHasWithAnotherTypeIsRefused` of `test/pushsim`.
- Cost: such an edit takes two pushes.
