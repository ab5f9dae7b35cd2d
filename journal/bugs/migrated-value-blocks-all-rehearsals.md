# migrated-value-blocks-all-rehearsals

Found by an independent tester (a model). bc927a7 had pushed `drain_time: 45` as an application key. With that name built in, every rehearsal was incomplete.

- Cause: the model rejects the committed value, and every derived snapshot had it.
- Fix: a migrated value that the model cannot read is left out of snapshots, so fleet.yaml or the default describes the key. Hosts keep it, `twin config show` lists it as an override, and a change can replace it.
- Test: `TestMigratedValueThatTheModelRejectsIsLeftOut`
- Cost: none.
