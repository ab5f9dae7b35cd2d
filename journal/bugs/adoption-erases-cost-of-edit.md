# adoption-erases-cost-of-edit

- Found by an independent tester (a model).
- Trigger: After the recording's end, hosts are edited to a value of a never pushed key that costs 1.5 times the CPU. It is adopted, and a further 1.5 times is rehearsed.
- Got: A pass at a real 112% CPU.
- Cause: An adopted value of such a key counted as a correction of `fleet.yaml`, which every recording reflects.
- Fix: Ledger version 3 saves when a host's own value changed. A recording reflects the adopted value from the median of those times.
  A value that the agents reported from the start still holds all along. The keys of one adoption share the latest of their times.
- Test: TestAdoptedValueHasATimeOnlyIfTheLedgerSawItsEdit, TestRecordingReflectsAnAdoptedValueFromItsEdit.
