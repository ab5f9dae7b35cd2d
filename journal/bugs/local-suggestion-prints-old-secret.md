# local-suggestion-prints-old-secret

Found by an independent tester (a model). `twin suggest --local` printed a secret key's value from the change's `previous`, also in the Markdown report.

- Cause: only the server redacted suggestions.
- Fix: the local command calls the same function.
- Test: `TestLocalSuggestionsOmitPreviousSecrets`
