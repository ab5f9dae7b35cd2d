# rollback-withdraws-other-rollout (open)

- Found by: a developer (a model), as a decision of [the push core](../push-core.md) (K48).
- Symptom: The revert of one key also resets another unfinished rollout's key on its hosts, without a rehearsal, and also while that rollout is halted.
- Cause: A reverse stage writes the whole committed config.
- Failed attempt: keeping every held rollout. In 3 of 200 random histories a host then got a config that no rehearsal had covered, which breaks the gate's promise. The committed config has been rehearsed.
- Partial fix: A host keeps its only other rollout if the committed config is older than that rollout, whose every step then has verdicts for exactly this config.
  That is the reversal of one of two running rollouts (`TestRollbackKeepsARunningRolloutThatWasRehearsedAlone`). A Kubernetes replica keeps its template at the revert of a host rollout.
- Wrong first version: it compared with the rollout's last stage. A stage during the rollback then changed a planned write, which was listed for ever.
- Second partial fix: After a rehearsed revert, a host keeps all its running rollouts, because the live mix had them. That ends with the next change of the committed config,
  and does not apply if a stage has started in those services during the rehearsal (`TestRehearsedRevertKeepsTheRunningRolloutsOfItsHosts`, `TestRevertKeepsNoValueThatAStageDeliveredDuringItsRehearsal`).
- Second failed attempt: rehearsing every revert whose service has a host with a running rollout's value. The expected failure then passed, as did 100 random histories.
  But with no worker, 0 of 4 hosts were reverted after 600 s, instead of all, and `TestEditToAValueThatARollbackHasWithdrawnIsDrift` failed. Not tried: a fallback to the unrehearsed revert after a timeout.
- Open: a revert without a rehearsal, and the reversal of a running rollout on hosts with several others. Keeping their values needs a rehearsal, and a revert must work without workers.
- Expected failure: `TestRollbackKeepsTheValuesOfAnotherRunningRollout` of `test/pushsim`.
