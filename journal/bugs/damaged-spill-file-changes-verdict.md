# damaged-spill-file-changes-verdict

- Found by an independent tester (a model).
- Trigger: A snapshot takes over 35% of a worker's memory, and one block of its temporary file is damaged.
- Got: A wrong verdict is saved permanently.
- Cause: Temporary files had no checksums. A read error also ended the rehearsal, instead of the attempt.
- Fix: Every read verifies a CRC for each 4 KiB. Runs read telemetry in windows, as those of a divided fleet did, because no access to a mapping can be verified.
  Damage fails the attempt, and the worker drops its snapshots and controls. A damaged checkpoint that it serves to a peer ends the process.
- Cost: At 28,000 hosts and 280 MiB, once on a loaded machine: 50 core-seconds instead of 44 for a narrow change, and 26 as before for a fleet-wide one. All verdicts were equal.
- Test: TestDamagedTemporaryFileCostsAnAttemptAndIsReplaced, TestReadsAcrossBlocksReturnTheDataOrReportDamage.
