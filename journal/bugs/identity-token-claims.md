# identity-token-claims

- Found by a tester of access control (a model), at 60fe4f96.
- Got: a `sub` over 128 bytes was refused, and a token issued to another client (`azp`) was accepted (K115).
- Cause: the limit was that of token names, and `azp` was not read.
- Fix: a name has up to 256 bytes, and a longer one ends in a digest. `azp` must be the client ID, or the subject itself, as for a service account.
- Test: TestLongSubjectsAreDistinctCallers, TestAnInvalidIdentityTokenChangesNothing.
- Cost: a pipeline whose token has another `azp` needs a provider entry with that client ID.
