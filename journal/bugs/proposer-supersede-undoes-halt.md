# A proposer undoes an operator's halt by starting the same rehearsal with `--supersede`

- Found by an independent tester (a model).
- Trigger: no fault. An operator halts a rollout after its canary. A proposer, whose `resume` and `abort` exit 4, runs `rollout start --supersede` with that rollout's own rehearsal.
- Got: exit 0. The rollout is aborted, its halt is cleared, and the halted value reaches all hosts.
- Cause: internal/cluster/server/rollout_start.go:112 checks no role. internal/store/ledger/rollout_gate.go:150 ignores the halts and the rehearsal of the superseded rollout, and internal/store/ledger/rollout.go:132 clears its halts.
- Fix: The ledger refuses a proposer's start that would abort a halted or reverting rollout. After a halt by the gate, a proposer may supersede with another change.
- Test: TestProposerSupersedesNoHaltedRollout.
