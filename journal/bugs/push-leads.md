# Unconfirmed reports about the live push

Independent testers (models) saw these once at a6dcb8e, or read them in its code.

| Report | Result |
|---|---|
| A host that was reimaged after an aborted revert got no catch-up. | Does not occur now: `TestHostsThatAreReimagedAfterAnAbortedRevertCatchUp`. |
| An old agent disk deleted an aborted rollout's member. After an empty one, pushed values were drift. | Not reproduced now: `TestOldOrEmptyAgentDiskChangesNoFile`. The likely cause is that of empty-agent-disk-loses-original-mapping.md. |
| A reimaged host got an adopted value outside any stage. | Does not occur now: `TestReimagedHostGetsAnAdoptedValueInAStage`. |
| `max_active_hosts` was exceeded. | The one known cause is fixed: reverse-stage-ignores-stricter-policy.md. |
| An agent with a full data disk exited on a halt. | No promise is broken. It confirms no halt that it cannot store, and applies nothing without storing its state first. |
| A rollout completed before its recheck. | Fixed: `planFinish` waits for it. See also resume-completes-after-failed-recheck.md. |
| A halt that only agents hold may take 90 s to commit. | True if all servers and relays restart, but no agent loses both links at once. No promise is broken: those agents stay stopped, and any request of one, such as for a stage, commits the halt. |
| An edit during the agent's write is overwritten. | concurrent-edit-is-overwritten.md |
| Relays remember cleared halt IDs across a restore. | halt-id-ignored-after-restore.md |
| One series masks another. | noisy-series-hides-errors.md |
| Files with `%YAML 1.2` or a trailing `---` are refused. | agent-refuses-yaml-headers.md |

These come from later code.

| Report | Result |
|---|---|
| The stage of a fix brings a stranded host committed values, without a rehearsal of those under a later policy. | True by the code, and not changed. The stage has that policy's verdicts, with the values in control and candidate. Charging them to the fix could block it for harm that their own rollouts had accepted. The manual lists it as a limit. |
| A new host shows drift after the adoption of a key that only one zone had pushed. | Not reproduced. By the code, the adopted value is then one that no agent may write, and a host that lacks it has drift, as the manual says. |
| The history test failed on seed 700340. | The oracle was wrong: it lacked the aborted values with which the server rehearses a revert. The seed is now part of the test. |
| `TestHostFilesFollowTheModelWithHaltsAndAdoptions` fails on seed 920174: one write has a missed revert and a later rollout, although it could have ended after the revert. | Not changed, and no promise is broken. Under a halt, the plan of that revert omitted a value, and the host then gets only the whole committed config. That was rehearsed, and its stage has the smallest budget and the longest bake. |
| After two restores, an abort and a revert left a key unset, and the lost removal of a mapping no longer showed as drift. | Each was seen once, before the fix of second-restore-reverts-repeated-push-too-far.md. Neither was investigated. |
