# retry-repeats-outdated-refusal

- Found by a tester of records (a model).
- Symptom: A retry with the same `Idempotency-Key` got the first refusal although its cause had ended: that of a start after a resume, and that of a token's revocation.
- Cause: The ledger repeated every refusal of a command, except for a list of six. A start's ID was the key's digest, so it found its refused record.
- Fix: Every refused attempt is skipped, and the list is gone. A start that the gate has refused determines the ID of the next attempt. One that a person has withdrawn, or that was answered as queued, stays final.
- Test: `TestRetryOfARefusalIsDecidedAgain` in `test/gate`.
- Cost: A retry reads one record for each earlier refusal of its key.
