# start-lets-submitter-approve-own-change

- Found by a tester of access control (a model), at 60fe4f96.
- Got: a submitter approved her own change through the rehearsal of a colleague's start.
- Cause: only the submitter and the author of the named rehearsal were excluded.
- Fix: the ledger indexes both by the change's digest. A start's rehearsal makes nobody a proposer.
- Test: TestNoRehearsalLetsAProposerApproveTheChange.
- Cost: one small record for each digest and name.
