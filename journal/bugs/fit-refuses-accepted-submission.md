# fit-refuses-accepted-submission

- Found as a flaky test (K118): `TestAnotherTeamsReviewDoesNotHideTheOwners` failed once on a loaded machine.
- Got: `twin review` exited with 2, "request ID … was already used", although the rehearsal was accepted.
- Cause: `AcceptRehearsal` read the rehearsal back and compared its change digest with the submitted one. A fit from saved verdicts can replace that digest first.
- Fix: only the digest of the request, which a fit keeps, decides whether a key was reused. The caller already compared it.
- Test: TestRequestIDActsOncePerSubmitter. Cost: none.
