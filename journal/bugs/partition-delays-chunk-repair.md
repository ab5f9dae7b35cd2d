# partition-delays-chunk-repair

- Found by: an independent tester (a model).
- Symptom: After two partitions a server lacked most chunks for minutes, while its status showed nothing to wait for.
- Cause: The pause after a maintenance pass was 200 times its duration, which included waiting for a majority.
- Fix: The pause depends only on the number of referenced chunks, as documented.
- Test: `TestSlowCatalogDoesNotDelayTheNextPass`.
- Cost: many snapshots that share most chunks make maintenance use more CPU.
