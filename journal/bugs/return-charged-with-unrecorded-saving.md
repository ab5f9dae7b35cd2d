# return-charged-with-unrecorded-saving

- Found by a tester of on-call workflows (a model), at 60fe4f96.
- How it showed: A broken version halved the CPU. The return was rehearsed at twice the CPU of a recording that showed the restored version, and failed.
- Cause: The inverse of each later saving applied to all samples.
- Fix: `Return.RehearsedCPUCost` has the part of the effect that the recording's middle sample lacks. The live checks allow the whole effect. A first attempt lowered `effect` itself, which changed that field's meaning for the programs that read it.
- Test: TestAReturnIsNotRehearsedWithASavingThatTheRecordingLacks.
- Cost: One factor covers all samples. Release 0.5.0 cannot parse the new field, and never meets it: a new server stores no rehearsal until all servers are upgraded.
