# The verdict rule

This describes model versions 1 to 4. [sequential-test.md](sequential-test.md) replaced it.

## Problem

A gate must block at least 99% of harmful changes and at most 0.5% of harmless ones, over 50 scenarios and thousands of services.
With the starting margins, one pair of runs blocked 46 of 408 harmless changes.

## Method

`twin bench accuracy` draws changes from 17 harmless and 20 harmful templates. A label follows from the service's config and
recording, before any run. The targets are hubs, large, busy, one-host and arbitrary services, and the whole fleet. Every third fleet
is recorded during an incident. Small, medium and reference fleets have 400, 4,000 and 40,000 hosts. Tuning used seeds 1 to 18.
`--evidence` records nine replicates of every nomination, so all rules are compared on the same runs.

I wrote both the templates and the rule, and the fleets come from one generator. The figures show how well the rule separates
effects inside the model, and nothing about real fleets.

## Rules compared

Medium fleets, seeds 1001 to 1003, at e9c48ca, before any tuning on those seeds. All rows include the allowances for the push itself and for exhausted hosts.

| Rule | Harmless blocked, of 360 | Harmful blocked, of 120 |
|---|---|---|
| One pair | 34 | 120 |
| One pair, three times the margin | 16 | 110 |
| 3 of 3 reseeded replicates | 22 | 120 |
| 5 of 5, 9 of 9, or the sequential test, reseeded | 18 | 120 |
| 3 of 5 varied replicates | 8 | 120 |
| 3 of 3 varied | 8 | 119 |
| 5 of 5, or 9 of 9, varied | 6 | 119 |
| Sequential test, varied | 6 | 120 |
| One pair and the placebo | 22 | 120 |
| **Sequential test, varied, and the placebo** | **2** | **120** |

I expected new random numbers to remove the false alarms. They remove half, and nine replicates are no better than five. Random
numbers mostly move boot and provisioning times, while most false alarms are thresholds that the change crosses in every replicate.
So replicates must vary what the scenario's author chose arbitrarily, the time and the intensity of a fault. The placebo covers what
no replicate can vary: a recording that is itself saturated, where 0.2% more CPU blocked a change.

The scores come from an offline search over 1,326 harmless and 240 harmful tuning changes. Unanimous tests of 3, 5, 6 and 9 replicates
blocked 7, 6, 5 and 5 harmless changes. Scores of +2, +1 and -3 with a threshold of 6 also blocked 5, and confirm a severe failure in three
replicates. I later lowered the dismissal score from 0 to -2, after a failure of 130 margins passed because it was absent in replicate 1.

Only built-in scenarios vary by default. An operator who aims a fault at a peak, or at the last minutes, means that time.

## Errors and their fixes, in order

| Observation | Fix |
|---|---|
| A fleet-wide saving failed, because its push restarted a service | Allow what an inert push costs. It has stages of 2%, or a plan with too large stages would excuse itself. |
| 266 of 918 harmless changes blocked: a new generator setting made one loop oscillate after any push | A stable baseline in the generator: 83 of 612 |
| Nearly all of the rest that I read were one scaling step per stage, counted as oscillation | Compare oscillation with an inert push of the same plan: 5 of 918 |
| `repair.enabled: false` was 28 of 32 misses on small fleets | Three waves of host loss did not reveal it. The scenario `changed-crashes` does. |
| A leak that crashes each process once was within the churn margin | One repair per host plus 3 became 0.5 per host plus 1 |
| 4 of 18 fleet-wide changes blocked at the reference size: faster provisioning moved a one-host service back in the queue for spares | Judge starved services as a group |
| 5 of 36 still blocked, 4 of them because a routine scaling step moved relative to the fault | Shift faults by up to an hour, not ten minutes: 0 of 36. Misses on medium fleets rose from 1 to 4 of 240. |
| Tenfold provisioning time passed, because each replicate had another victim | Violations that double the errors confirm each other: 70 of 72 became 72 of 72 |
| Without spares, a target of 10% CPU cost nothing | Charge for requested hosts |

Two labels were wrong, and I narrowed them during tuning. A slow leak cannot fire on a service that restarts on every membership push,
and 70% more CPU on three autoscaled hosts stays within the cost margin.

## Held-out measurements

There were three rounds, each on new seeds: 9 small, 9 medium and 3 reference fleets. The first two missed the goal at the
reference size, and I changed the rule after each, so only the third is untouched by tuning.

| Seeds | Harmless blocked: small, medium, reference | Total | Harmful missed: small, medium, reference | Total |
|---|---|---|---|---|
| From 1001 | 1 of 1,080; 3 of 1,080; 6 of 360 | 0.40% | 2 of 360; 0 of 360; 1 of 120 | 0.36% |
| From 2001 | 0; 10; 10 | 0.79% | 3; 0; 0 | 0.36% |
| From 3001 | 2; 0; 0 | 0.08% | 0; 0; 1 | 0.12% |

- After round 1, swings of one host stopped counting as oscillation (6 of the 10), and added hosts stopped inheriting a rack (1).
- After round 2, fleet-wide changes got the second placebo. It addresses 14 of the 20. The other 6 were 0.7% to 0.9% more CPU everywhere,
  in a staged scenario, and have no fix: a staged placebo would also excuse harm that smaller stages avoid.

False alarms cluster: one service at a threshold blocks most fleet-wide CPU changes on its fleet. The effective sample is therefore
nearer the number of fleets than of changes, and round 3 was partly lucky. In it, 2,209 of the 2,520 harmless changes altered a
metric or a controller action; the rate among those is 0.09%.

A fourth round repeated the final rule, unchanged, on six more reference fleets (seeds from 4001), because that size had caused most
false alarms. It blocked 0 of 720 harmless changes, 127 of them fleet-wide, and 240 of 240 harmful ones.

This rule failed at 30,000 services. [verdict-background.md](verdict-background.md) has the diagnosis, and what replaced the group of
starved services and the placebos of fleet-wide changes.
