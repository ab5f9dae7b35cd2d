# catch-up-removes-quotes-of-placeholder (partly fixed, open)

- Found by an independent tester (a model).
- Symptom: A reimaged host got a quoted placeholder without quotes. It was a regression of the fix of pushed-placeholder-is-quoted.
- Cause: A template took the quotes of any that it replaced, and that host had skipped the version between them.
- Fix: Only the same variable, the same ERB text or a symbol passes its quotes on.
- Open: A key that loses an unquoted variable and later regains it in quotes can still differ on a host that skips both pushes, because a value carries no quotes.
  Always quoting, as before, gives every host the wrong type for each unquoted variable in an edited list, which is worse.
- Test: `TestTemplateKeepsItsQuotesOrIsRefused`, and the expected failure `TestHostThatSkipsAVersionGetsTheQuotesOfTheLastOne`.
