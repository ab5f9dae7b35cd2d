# push-quotes-symbols-of-other-keys

- Found by: a tester of config files.
- Symptom: Any push turned `[:day, :month]` of another key into `[':day', ':month']`, which Ruby reads as strings, and put an ERB template with an emoji into double quotes. A revert kept that.
- Cause: The encoder chooses its own quotes, and the verification of its output ignored them. Earlier fixes had listed two affected forms, times and ERB with a colon.
- Fix: The output's quotes are compared with the tree's. A scalar whose quotes differ is encoded as a placeholder, which its text replaces, and the result is verified again.
- Test: `TestWriteKeepsTheQuotesOfOtherScalars` of `internal/push/configfile`. The case `addresses` of `TestWriteValuesKeepsYAMLValuesAndComments` had pinned the added quotes, and now expects none.
- Cost: One more parse of the file in each write, and a further encoding and two parses if a scalar is affected.
