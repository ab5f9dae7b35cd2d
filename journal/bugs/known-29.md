# known-29

Found by a developer (a model), in the documents and the code.

**A new or moved host gets all committed values outside any stage. It breaks no promise.** Promise 3 limits stages, and docs/reference/current-config.md promises
these values at once. They have passed all their stages; a budget would make new hosts serve a config that no rehearsal has.
Known hosts that escaped a budget this way are fixed. Tests: `TestNewReimagedAndMovedHostsGetTheirDesiredConfig`,
`TestHostIsNotNewAfterNamingAnotherService`, `TestHostOfAnotherServiceGetsNoSecretAndNoExemption`.
