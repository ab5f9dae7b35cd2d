# Effect groups, and what replicates vary

This describes model versions 1 to 4. [sequential-test.md](sequential-test.md) replaced it.

## Problem

At 400,000 hosts, [the background rule](verdict-background.md) passed 3 of 41 harmful fleet-wide changes and blocked 12 of 189 harmless ones.
I kept the records of every run of the six fleets with an error, and read the affected services' activities in each replicate.

## Causes and fixes

| Seed | Cause | Fix |
|---|---|---|
| 5103, 5110: passed | A fleet-wide value replaced one service's override. Only a zone loss or a fleet-wide surge showed the harm clearly, and there thousands of other services' violations excused it. | A background per effect group |
| 5106: passed | Slow provisioning left 10 to 30 small services without a host in every replicate, but never the same ones. The control's errors were too large for them to be pooled. | Pool errors that have many origins |
| 5028: nine blocked | The recorded incident began during the last stage and started a rollback, which collapsed one service. Every replicate had the same coincidence. | Replicates delay the push |
| 5026: two blocked | Whether repair reimages the only serving host of a service is a race, which the control loses too. The candidate alone lost it in the first three replicates. | In a large group, a severe violation needs six replicates |
| 5025: one blocked | During the recorded incident, a service collapses with 0.9% more CPU, but not with 1.5% or 3%. No fault is involved, so no replicate differed. | Replicates give both runs up to 1% more or less CPU |

I had recorded 5028 as the rule's intended answer, harm from large stages. That was wrong: with the push 38 or 47 minutes later, no violation remains.

## What did not work

| Attempt | Result |
|---|---|
| Only include the overriding service in the 100 that `changed-*` scenarios sample | 5110 still passed, and so did such a change on 5025: the loss of one host is a mild violation, absent at some times of day. Kept, because it blocks 5103. |
| Count a service as at a limit in every check if a placebo raises its errors | 5025 was still blocked. Removed. |
| Pool from five origins | A harmless change had five in two replicates in a row |
| Pool from eight | Tenfold provisioning time failed three of six scenarios on 5106. With severe origins counted twice and a threshold of 12, it fails four, and harmless changes recurred with at most 8. On 5028 it fails only one either way. |

Not built: a record of each service's own errors, apart from inherited ones. It would let a uniform change's single victim stand out in a contended scenario.

## Labels

Three new templates test small groups: a shorter `startup_time` set everywhere, an improvement of 11 to 176 listed services, and immediate reimaging of such a list.

The first also set `warmup_cpu_cost` to between 1.1 and 1.2, or a shorter `warmup_time`, and two of its changes were blocked during tuning. The verdicts were right. An expensive warm-up makes
the autoscaler add a second host to a one-host service, which saves it when repair then reimages the first. Without that, 17 services had an outage
in one scenario, in two replicates. I removed both warm-up edits. A faster start can do the same to one service, by reaching the reimage sooner (seed 5110, six
of six replicates). That template stays, and such a verdict counts as an error.

## Held-out measurement

Tuning used the six fleets above and six from seed 5202. The rule was then frozen at 1ae8979 and measured once, on seeds from 6001;
[performance.md](../docs/internals/performance.md#accuracy) has the counts. I ended the series at 400,000 hosts after 30 fleets, for time.

| Broad changes at 400,000 hosts | Model version 3 | Version 4 |
|---|---|---|
| Harmful blocked, earlier templates | 38 of 41 | 120 of 120 |
| Harmless blocked, earlier templates | 12 of 189 | 0 of 240 |
| New templates: harmful blocked; harmless blocked | | 30 of 30; 4 of 120 |

All four are the faster start, on seeds 6121 and 6128. With 9 s and 10 s, I ran seven replicates on each. Every one has 3 to 13 services over the margin of
`failed_requests`, and none with control and candidate exchanged. The two victims that I read had membership pushes that timed out. I did not trace why the queue fills.

Up to 40,000 hosts, one broad change was wrong: 15 times the provisioning time passed on a small incident fleet (6009), as it does under version 3.
