# deleted-recording-returns

- Found by: an independent tester (a model).
- Symptom: After several deletions in a row, a deleted recording was `latest` again, stored by "the gate".
- Cause: The server stored any snapshot that it had derived and the ledger lacked. With an empty mix, that is the recording itself.
- Fix: A snapshot that a server makes names its source, which must exist. The ledger's count of deletions fences that check.
- Test: `TestGateStoresNothingOfADeletedRecording`.
