# Judging a stage

## The problem

The live signal was the share of updated hosts that had turned unhealthy, and the simulated one was request errors. Both were wrong
in both directions. A value that hung its canary destroyed 8 of 8 hosts and completed, because repair reimaged the evidence. One
unrelated failure of 2 s reverted 238 hosts of other services. Nothing measured CPU, startup time or failed requests.

## The design

One pure function takes sums over three cohorts per service: the stage, earlier stages and the other hosts. Every check converts its
excess into a surprise, -log2 of the chance that noise explains it. A threshold rises with the logarithm of the number of groups
tested. Judging 3,000 services takes 0.9 ms.

Evidence is not in the ledger. The leader sends a survey with the stage's age, and agents answer from their own history. So a new
leader needs no baseline, an idle fleet sends nothing, and a frozen machine whose link still looks open gives no answer. Periodic
reports would have cost every server about 5,000 messages a second at all times (estimate).

## Tuning

`test/stagesim`, with the Google traces. Seeds from 0 and from 1,000,000 were used for tuning, and later ones for the
figures in docs/reference/stages.md. Each row keeps the changes above it. Rollouts to one service:

| Change | Harmless, wrong | Double CPU, missed | Rollouts |
|---|---|---|---|
| Reverse at one standard error over the envelope, after a second bake | 4.8% | 0.4% | 500 |
| A small excess must recur in a second stage | 1.2% | 1.5% | 3,000 |
| Simulation corrected: a new host has no past CPU | 1.1% | 2.9% | 3,000 |
| Surprise with a power-law tail; a new host is compared with its peers' past | 1.3% | 2.6% | 3,000 |
| Simulation changed: a service's hosts start at equal CPU, as behind a load balancer | 0.9% | 1.0% | 2,000 |
| One host does not outweigh earlier stages; new hosts can confirm an excess | 0.9% | 1.1% | 3,000 |
| The same on the second set of seeds | 1.3% | 1.5% | 5,000 |
| Vanished hosts alone do not reverse a proven value; startup time needs more | 1.0% | 1.5% | 5,000 |
| CPU over the whole stage after a warm-up, instead of its second half | 0.6% | 0.85% | 10,000 |
| Repeat a stage from 4 bits of surprise instead of 5 | 0.7% | 0.75% | 10,000 |

The fifth row changes the simulation and not the rule. Before it, hosts of one service had unrelated levels of CPU. On such a
service the rule misses more than the published figure.

Wrong guesses: the second half of a stage seemed the better window, as an independent confirmation. But a job's CPU drifts, and a
window further from the baseline follows the drift. An hour of baseline changed nothing (1.1% and 0.9% against 0.9% and 1.0%), and a
quarter of the stage's age was worse (1.3% and 2.2% against 1.0% and 1.5%).

Fleet-wide rollouts showed three faults that one service never did:

- A plain two-sample test on lost hosts reversed 16 of 18 harmless rollouts. Hosts that join after a scale-down dilute the
  comparison group. Losses now count only if they hit most of the updated hosts and few others.
- A value that crashed one service of 3,000 was never reversed for that reason in 18 rollouts. Each stage had one failure, which is
  ordinary, and repair erased it. Surprise is now summed per service over consecutive stages, and a reimaged host counts as failed.
- On the seeds from 2,000,000, 21 of 1,000 harmless rollouts reversed, 15 of them because one service's CPU excesses added up.
  A small excess now adds almost nothing there. That was measured on the seeds from 3,000,000: 5 of 1,000.

## Budgets

A disconnected listed host cannot count as unavailable forever, or one scale-down stalls a small service. A timeout would let a value
that cuts hosts off proceed. It counts until a recording accounts for it, because each stage is rehearsed on the newest recording.

The planner remembers which hosts existed when it started, and ends when those are listed. A flag for the last stage was considered;
with 3,000 autoscaled services no stage lists every candidate.

## The config file

A rename is atomic but replaces the inode, which loses ACLs, hard links and single-file bind mounts. A write in place keeps them and
is not atomic. The agent does both: a copy takes the name, the inode is rewritten under a temporary name and a write lease, and then
takes its name back.
