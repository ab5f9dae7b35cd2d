# revoked-sign-in-blocks-halt

- Found by a tester of access control (a model), at 60fe4f96.
- Got: a saved sign-in that was no longer valid blocked `twin halt`, although `client.yaml` had a valid token.
- Cause: only the local expiry time made the sign-in give way.
- Fix: a halt tries both at each server. Other refusals name the saved sign-in.
- Test: TestHaltSucceedsWithAnyServerAndAnyCredential.
- Cost: none.
