# provider-outage-reported-as-unauthorized

- Found by a tester of access control (a model), at 60fe4f96.
- Got: a valid token of a new key exited with 4 while the provider was down.
- Cause: a cached key set could reject a token.
- Fix: a token that no cached key has signed is judged on a key set fetched after its arrival. If that fetch fails, the answer is `unavailable`.
- Test: TestOnlyTheCurrentKeySetRejectsAToken.
- Cost: the refusal of a token with an unknown key takes up to 5 s, the least time between two fetches.
