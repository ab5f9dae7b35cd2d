# The check of the promises before 0.5.0

`test/faults` has no teams, incidents, queued starts, releases or pods, and its checker imports the product's types. `test/promises` has all of those, and was
written from the manual by a model that wrote none of the product. All runs here shared 32 cores with other work, at load averages of 90 to 170.

## Finds

| Find | Cause | State |
|---|---|---|
| A rollout of pods was `reverted`, and all pods kept the new image | The controller took any end with all pods updated for a completion. It had been down during the revert. An abort followed by a revert did the same. | Fixed; the step `last-pod` of `TestStages` |
| A revert was refused for "a rollout after the restored backup", without any restore | A host with an old image and data directory had drift in values that its agent had written. | [Fixed](bugs/old-disk-blocks-revert.md) |
| A revert lost a host's own value | The host was edited while it was away, between a release and the next start. | [Fixed](bugs/late-edit-is-lost-at-revert.md) |
| A rollout completed after its canary, with 1 of 12 hosts, and a revert then ended with 9 hosts on its value | The hosts that awaited the rollback of another key counted as behind. | Fixed in 8a95581d. It also failed `TestEveryForwardStage...` in `scripts/check-faults`. |
| After a restore, a stage was rehearsed with an adopted key on a host that lacked it | See [the bug](bugs/host-without-adopted-key-is-rehearsed-with-it.md). | Fixed in 77037816. `scripts/check-faults` found it. |
| Harm was found after 645 s, where the manual said 15 minutes | The first and the last of three means can be short. | The manual says so. |

The first checker missed two of these. A later update hid the first, and reading the pods of a slow rollout showed it. The early completion showed in the trace of another
violation, which was the checker's own error. `template-after-update` and `completion-has-hosts` now check both.

A build without key locks, with permits that ignore halts, and with one pod too many failed nine checks in one run of 100 s, among them one for each of the three.

## Wrong guesses

- A proxy for each pair of processes gives each server another `--peers`, so no leadership transfer succeeded. Each target now has one proxy, which finds the source by the owner of the socket.
- Conservative runs on several workers seemed to stall: `runs_completed` stayed at 2 for minutes. Their CPU time rose throughout, and two of four ended, after 120 and 137 s.
  Each window needs a round trip through the proxies. The load now gives that engine one partition.
- An apply with no rollout and the direction `reverse` seemed to be outside any stage. It is the rehearsed catch-up of values that a start has found on the hosts.

## The first `scripts/check-faults` on the new push core

Three runs failed, all with `--large-hosts 4000`.

| Run | Violation | Trace |
|---|---|---|
| 3, 4-short-log | `halt-latency`: 7.3 s and 12.3 s, each for one halt | In both periods of 20 s, most requests timed out, servers without a fault lost their leader, and handshakes between processes without a fault took over 3 s. The load was about 150. No host applied under those halts. |
| 3 | `progress`: one rehearsal of 4,000 hosts | It ran on four workers, gained CPU time throughout, and passed 51 s after the limit. |
| 4 | `progress`: no rollout ended for 3 minutes | Each of three rollouts started six stages in that time, between halts and faults of all agents. |
| 4-short-log | `final-config` | The checker was wrong: see [the review](test-review-earlier.md#the-fault-checker-before-050). |

## After the fixes

On 4f887cc0, seed 52 had 108 faults, 7,076 requests, 108 rollouts, 39 narrowed envelopes and 44 halts, and no violation. All 16 planted violations were detected.

The earlier audit, with [its replacement](test-review-earlier.md#the-audit-of-a-loaded-cluster) and seed 1, failed one of 150 `final-file` assertions. A host's edit of a key was no longer drift after an approved change to that key
in another zone. The start had saved the edit as the host's override, which `twin config show` listed. Nothing was written or lost, and that is the documented rule of a start, which the checker predates. The manual's row on approvals now says so too.

`scripts/check-faults` on 8fb1db28 had 7,008 faults in 14 runs, and **exited with 1**. Twelve runs were clean, among them those of 4,000 hosts that had missed the halt's bound under load. Its tests of the gate and of the upgrade from 0.4.0 passed.

| Seed | Violation | State |
|---|---|---|
| 5 | Three stages were rehearsed without a value that a host held | [An open bug](bugs/abort-omits-unreported-write.md) |
| 6 | A stand-in host caught up after an empty disk, and its event named no rollout | Not diagnosed. A permit names none for a value that no rollout has delivered, which the checker may not expect. |
