# equal-secrets-confirm-guess

Found by a model that read the code. A proposer could test a guess of a secret value by submitting it and comparing references or digests.

- Cause: one key and value always got the same reference.
- Fix: references are equal only for one submitter.
- Test: `TestAnotherSubmitterCannotConfirmASecretByItsDigest`
- Cost: two submitters' changes of one secret share neither verdicts nor an approval.
