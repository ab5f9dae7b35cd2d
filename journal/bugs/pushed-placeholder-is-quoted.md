# pushed-placeholder-is-quoted

- Found by an independent tester (a model).
- Symptom: An unchanged `${SAMPLE_LIMIT}` in an edited list reached the hosts in quotes, and so as a string after its expansion.
- Cause: An agent quoted every string, and a diff refused that only for ERB.
- Fix: An unchanged template, a whole-value variable and a symbol keep the quotes of their old version. A diff refuses any that would get other quotes.
- Test: `TestTemplateKeepsItsQuotesOrIsRefused`.
