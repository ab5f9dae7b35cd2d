# known-30

Found by a developer (a model), in the documents and the code.

**A reverse stage may exceed the change's budget for hosts that are down. It breaks no promise:** promise 3 and docs/reference/stages.md state it. The excess has only
hosts that serve nothing, and the ledger still enforces the policy's three limits. Test: `TestRevertNeedsNoPusherOrRecordingAndRestoresDownHostsFirst`.
Under a literal reading of "no stage touches more hosts than its budget", that stage's budget is the policy's, not the change's.
Reverse stages that exceeded the policy are fixed: reverse-stage-ignores-stricter-policy.md.
