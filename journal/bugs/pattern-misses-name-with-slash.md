# pattern-misses-name-with-slash

- Found by a review of the code (a model), at 60fe4f96.
- Got: `"*"` in a team's services did not select a name with a slash (K115).
- Cause: `path.Match` treats a slash as a separator.
- Fix: a slash is an ordinary character.
- Test: TestAConsentCoversOnlyTheShownRisksOfItsOwner.
- Cost: none.
