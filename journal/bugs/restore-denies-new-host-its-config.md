# restore-denies-new-host-its-config

- Found by: a tester of recovery (a model). A regression since 0.5.0.
- Symptom: Long after a restore, a new host whose file was invalid at first never got the committed config.
- Cause: `recordNewDisk` cannot trust a first report with an error, because such a report omits the keys that identify an old data directory.
- Fix: An agent with a new data directory sends its read error in its second request.
- Test: TestOnlyANewDataDirectoryDefersItsReadError.
- Cost: One more request of such a host. An agent of an earlier release still shows its image's value as drift.
