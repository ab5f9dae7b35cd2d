# The stages of a live push

## Budgets with hosts that do not answer

A permitted host may apply and then lose its connection. Instead of a separate account for such hosts, every stage lists the
unconfirmed hosts of the previous one again. The charge of a rollout is then exactly its current host list, which one ledger
entry can check against the other rollouts.

The first version counted silence only over a whole stage. A review by reading showed that a fleet-wide config which cuts off
every host of one service passed each bake. Silence now counts per service, and uses up that service's budget. The same review
found three more gaps, each of which now has a test: a host that had moved to another service got the old service's values; any
number of hosts recorded as down could catch up at once; and a revert after an abort gave permits to hosts that were no longer charged.

## The health signal

The simulated pusher sees a service's error rate. Live, one failed canary among 1,000 hosts would be 0.1%, far below the 2%
limit. The live signal is therefore the share of the updated hosts that turned unhealthy. The cost: in a fleet-wide push, one
unrelated host failure in a small service reverses the rollout. A check must fail three times in a row, and a host that was
already unhealthy does not count.

## Bakes

A timestamp in the ledger would let a new leader with a fast clock shorten a bake. Restarting the bake at each election would
let frequent elections starve a rollout. The rollout has its own clock instead: a sum of monotonic intervals, saved every 5 s.

## From submission to the first stage

Every start changes the pending set, so the next start needs a new derived snapshot. At first a worker treated that like a new
recording: it decoded the telemetry and ran every control in full. The gate took 1.5 to 2.0 s, against 0.2 s for the rehearsal
on the recording.

Now a derived snapshot shares its parent's decoded data, its tasks go to the workers that hold the parent's control runs, and
each control is a differential run from the parent's log. A fleet-wide pending change reaches every service, so it still costs
full control runs. The three parts were measured together only.

`twin bench first-stage --trials 3`: reference fleet, 50 scenarios, 40,000 stand-in hosts, ten single-service rollouts under way,
32 cores (AMD EPYC). Three alternating runs, in seconds:

| | Before (790842a) | After (a960e81) |
|---|---|---|
| Submission to the first host's record, median | 2.18, 1.88, 1.77 | 0.71, 0.53, 0.60 |
| The same, worst | 2.29, 3.00, 2.41 | 0.75, 0.65, 0.60 |
| Gate of the last of ten concurrent starts | 12.7, 9.9, 8.9 | 1.8, 1.5, 2.0 |

From the start's answer to the first apply takes 0.02 s at most. The rest is the two rehearsals.

Concurrent starts form a queue in which each rehearses with the changes ahead of it as if they had started. A serial queue was
not measured; at 0.3 to 0.5 s for each gate, the tenth start would wait about 4 s.
