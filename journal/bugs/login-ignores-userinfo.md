# login-ignores-userinfo

- Found by a tester of access control (a model), at 60fe4f96.
- Got: `twin login` failed at a provider that returns the claims of the scopes from UserInfo.
- Cause: the access token was discarded.
- Fix: claims that the identity token lacks are read from UserInfo, whose `sub` must be the token's.
- Test: TestASignInReadsUserInfoOfItsSubject.
- Cost: one more request for such a sign-in.
