# Emergencies

## The problem

During an overload, the previous image failed 48 of 50 scenarios for the envelope. With fitting it needed an approval instead, and a live limit that noise exceeds.
A fleet-wide halt refused the fix, and its default stages took over an hour. People would have bypassed the gate.

## Returns

| Question | Chosen | Rejected |
|---|---|---|
| Where is a service's past? | `Service.Completions`: each has only digests of the leaves in which it differs from the committed config, usually one. | Ended rollouts: each submission would decode up to a week of fleet-wide targets. Whole revisions: up to 64 copies of every value. One hash of all values: a key that became managed later would never match. |
| Which effect? | The inverse of the later rollouts' measured CPU, at least 1. | The revision's own factor, which is relative to its predecessor. It misses that leaving a cheaper version costs CPU. |
| How does a verdict know? | `Change.Returns`, which is in the digest. `StartFit` removes a submitted one, and the start checks it again. | An envelope of 1: it is unmeasurable, so it needs an approval, and the stages would reverse half of the harmless returns. |
| Secret keys | Never a return, because the answer would confirm a guess. | |

## Incidents

- **The request names the halts**, as a revert does, so a delayed request overrides no later one. The ledger stores the exemption in the halt, and itself refuses one from a restore's or an alarm's.
  It covers both directions: otherwise a failed incident could not roll back.
- **Bakes are rehearsed, not assumed.** The gate rehearses variants at the start, and the ledger checks the verdicts of both the variant and the approved change.
  The first draft limited all bakes alike. At the reference size, one of three services then kept its 10 minutes throughout, because the crash test needed the first bake. Hence the variant that keeps only that.
- **Controllers.** Completing at once and letting the hosts catch up was simpler, but lost the automatic rollback. Instead a controller's desired config includes the incident, while the committed config is the one that its last stage was rehearsed on.
  The model switches a controller once most hosts have the change, so a change with other keys has no rehearsal of an early controller.
- **A fourth priority.** Every step of the gate is `urgent` and shares one submitter's turn, so `urgent` was no precedence.
  Adding it to the list from which the scheduler's seeded tests draw changed their workloads, and one seed then ended with a control run still executing. The lists are separate again.

## Evidence

In `test/pushsim`, half of the starts are incidents from seed 10,000,000 on. Its checker allows a write under a fleet-wide halt only in the keys of an incident that named that halt.
800 such histories, with about 4,000 incidents, broke no promise. Three mutations of the exemption each fail.

The console now offers an approval during a halt, because an incident may need one.
