# report-of-halt-replaces-its-author

- Found by a tester under load (a model), at 60fe4f96, as a lead; the cause is from the code.
- Got: a halt could be recorded as reported by a relay, although its request was authenticated (K111).
- Cause: a halt is broadcast before it commits, so a relay's report to another server can commit first.
- Fix: the request's later command replaces the author and the reason, also in the history. A webhook may already have sent the first form.
- Test: TestAHaltKeepsItsAuthorIfARelaysReportCommitsFirst.
- Cost: ledger version 5.
