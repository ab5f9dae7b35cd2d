# prune-loses-controller-of-revert

- Found by: an independent tester (a model).
- Symptom: After a prune, the revert of a controller upgrade put a collected executable in force, and every rehearsal failed.
- Cause: Only snapshots referenced chunks.
- Fix: A deletion keeps referencing the executables that the desired config needs, now or after reverts. A revert to an executable that an older release has already collected is refused, and says how to upload it again.
- Test: `TestDeletionKeepsTheControllersThatRevertsRestore`.
- Rejected: deriving the references from the config on every read. Executables that are already lost would then keep every server `recovering`.
