# large-record-ends-backups-and-recovery

- Found by: a tester of limits (a model).
- Symptom: After a rollout gave 3,000 services a value of 12 kB, every backup failed with `ledger data is corrupt`, and a replaced server stayed `recovering`.
- Cause: A decision may store 512 MiB, but the reader of state streams refused a record above 64 MiB. The targets of that rollout were one record of 72 MB.
- Fix: The reader accepts every length that the writer can encode, and grows its buffer only with the data that arrives. A ledger that has such a record needs no repair.
- Test: `TestRecordOfAnySizeIsBackedUpAndTransferred`.
- Cost: none.
