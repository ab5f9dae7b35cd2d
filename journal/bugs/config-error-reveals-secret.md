# config-error-reveals-secret

Found by an independent tester (a model). A viewer's `twin status` showed `unknown anchor 'VALUE'` for a password that starts with `*`.

- Cause: the agent passed on the parser's message, which quotes the file.
- Fix: every message of the YAML and JSON parsers is cut before its first quotation. The line and the kind of error stay.
- Test: `TestParseErrorQuotesNoContent`
- Cost: none.
