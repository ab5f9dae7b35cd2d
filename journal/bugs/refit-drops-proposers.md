# refit-drops-proposers

- Found by a tester of records (a model), by reading.
- Symptom: Two people submitted one file. After a new fit, or with another fit of their own, each could approve the rehearsal of the other.
- Cause: The proposers were indexed by the digest of the fitted change, which depends on the recording and the policy.
- Fix: A rehearsal also stores the digest of its change without the fitted values. The proposers are indexed and read by both, so later submitters count too.
- Test: `TestNoFitLetsAProposerApproveTheChange` in `test/gate`.
- Cost: One more index entry for each proposer of a fitted change. Rehearsals that were accepted before ledger version 5 count only for their own digest.
