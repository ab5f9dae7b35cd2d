# catch-up-removes-quotes-of-placeholder

- Found by an independent tester (a model).
- Symptom: A reimaged host got a quoted placeholder without quotes. It was a regression of the fix of pushed-placeholder-is-quoted.
- Cause: A template took the quotes of any that it replaced, and that host had skipped the version between them.
- Fix: Only the same variable, the same ERB text or a symbol passes its quotes on.
- Remainder: A key that lost an unquoted variable and later regained it in quotes still differed on a host that skipped both pushes, because a value carries no quotes.
- Fix: An agent refuses a forward stage that would return a template in other quotes than its stored spellings have. The rollout reverses with that cause.
- Rejected:
  - Always quoting gives every host the wrong type for each unquoted variable in an edited list.
  - Quotes in the permit do not reach that host: it already has the equal value, and gets no permit.
  - The leader knows the hosts' earlier values but not their quotes, so it would also refuse every undo in a JSON file or of a quoted variable.
- Test: `TestTemplateKeepsItsQuotesOrIsRefused`, `TestTemplateCannotReturnInOtherQuotes`, and `TestHostThatSkipsTheRemovalOfAPlaceholderKeepsTheQuotesOfTheOthers` in `test/gate`,
  which replaces the expected failure.
- Remainder: The refusal needs a staged host whose agent replaced the unquoted spelling. Without one, a host with an older image kept other quotes than the rest.
- Fix: A completion stores the [styles](../value-styles.md) of its hosts. A new or reimaged host gets those, also if its image has the value in other quotes.
- Tests: `TestPlaceholderHasTheSameQuotesOnAHostWithAnOlderImage` of `test/gate`, and `TestNewHostGetsThePlaceholderQuotesOfTheStagedHosts` of `test/pushsim`.
- Remainder: A host that was away for both pushes, while every staged host was reimaged between them, kept its quotes.
- Fix: The completion marks that host's leaf as [restyled](../value-sources.md), and it gets a catch-up. Test: `TestAbsentHostGetsThePlaceholderQuotesOfTheStagedHosts` of `test/pushsim`.
