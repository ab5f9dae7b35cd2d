# The verdict rule at 30,000 services

This describes model versions 1 to 4. [sequential-test.md](sequential-test.md) replaced it.

## Problem

At 400,000 hosts, [the earlier rule](verdict-rule.md) blocked 5 of 6 fleet-wide changes of at most 2% CPU.

## Diagnosis

I recorded the per-service results of 360 runs on that fleet, 360 on one with a recorded incident, and two more replicates of eight
scenarios. The table counts `failed_requests` violations for **0.1%** more CPU. "Reversed" exchanges control and candidate.

| Scenario | Services with a failed control-plane request | Violations | Reversed | Worst severity; reversed | Sum of error rates: control, candidate |
|---|---|---|---|---|---|
| `push-during-zone-loss` | 8,077 | 385 | 270 | 25; 17 | 24.8, 26.0 |
| `zone-loss-1` | 14,392 | 727 | 457 | 36; 30 | 61.7, 64.0 |
| `bad-value-1` | 19,718 | 2,292 | 1,696 | 48; 38 | 16.1, 26.6 |
| `surge-fleet` | 21,071 | 1,906 | 3,080 | 39; 44 | 27.4, 17.7 |

Fourteen scenarios look like this. The push queue keeps its default rate, and at this size it saturates. A service that removes a host
while its membership pushes time out is then called on that host for tens of minutes, and its callers inherit the errors. Which
services do so is chaotic. The causes in the rule were:

1. The group of starved services had only those starved in the control. In the block that I traced (0.5% *less* CPU,
   `push-during-zone-loss`), a three-host service was starved only if the push restarted it during the fault. An inert push with the same
   plan did that too, but the one with 2% stages did it to other services.
2. The group's factor of 1.25 is below the noise of its sum, which moved by factors of 0.65 and 1.65 above.
3. A placebo excused only the same service. After it, up to 2,400 nominations remained, and up to 58 recurred in three of three replicates.
4. Three times the effect of 1% misses a threshold between 1% and 3%. On the incident fleet, seven services had one below 1.8%.
5. Violations were pooled before the placebo's allowance, so any that remained could confirm each other.

`internal/accuracy/broad_test.go` has four cases on small fleets. The earlier rule fails each.

I left the generator's control-plane rates alone. Scaling them would have made the benchmark easier and cheaper, and left the rule wrong
for any fleet whose control plane saturates.

## Options

| Option | Result |
|---|---|
| Compare with the reversed violations, in all services | Free, but a real gain in one service would excuse a real loss in another. Not built. |
| **The same among contended services** | In the fourteen scenarios, at most 7 violations per check were outside that set. A factor of 2 on counts still nominated 588 in `zone-loss-2` (258 reversed), so it is 3. |
| **Placebos and inert pushes as a background** | Covers systematic effects, which the reversed sample cannot: 1,626 against 387 for 1.8% more CPU in `restart-fleet` |
| A placebo's background for every service | Its worst severity on the incident fleet is 59, which would disable `failed_requests` everywhere. **Only services at a limit** get it. |
| The same without regard to time | Passed 2 of 132 harmful fleet-wide changes that the earlier rule blocked: an incident hid slow provisioning in a fault hours away. **Within 30 minutes**: both blocked. |
| **A staged placebo**, less the inert push of the same plan | Fixes a threshold during a push. By itself it fixed none of the 5 false alarms of medium fleet 2006, where a service collapses in most replicates of the change and in some of the placebo. |
| **A placebo dismisses in any replicate** | Fixes those 5. It would have cost 2 of 368 failing verdicts of harmful changes. |
| A confirmation score that grows with the count of nominations | My first guess. It slows real failures, which have the most nominations, and the background left nothing for it to fix. Not built. |

Tuning at 400,000 hosts used five fleets, on which the rule, as it evolved, blocked 0 of 35 harmless fleet-wide changes.

The price is sensitivity. A broad change may now cost a saturated service about 6% of CPU, not 3%, and a scenario that exhausts the control plane
says little about one contended service.

## Cost

On the fleet that failed, per harmless fleet-wide change of 50 verdicts. The two rules ran on different changes of the same kind.

| Rule | Changes | Verdicts that need a second pair | Pairs |
|---|---|---|---|
| Earlier | 2 | 9.5 | 65.5 |
| With the background | 6 | 1.3 | 51.3 |

A recorded incident puts violations into every scenario, so there about half of the verdicts need a placebo run. All changes share it.

## A stricter benchmark

- Harmless fleet-wide CPU increases go up to 2%, not 1%.
- A new harmless template adjusts timers fleet-wide, because a CPU placebo is a close match for a CPU change.
- Two new harmful templates are fleet-wide and harm one service of three or four hosts. They count as blocked only if a verdict lists that
  service: one was first blocked for a side effect on another service.

## Held-out measurement

Seeds from 5001, used once, after the last change to the rule. [performance.md](../docs/internals/performance.md#accuracy) has the counts.

- On 24 fleets of up to 40,000 hosts, no fleet-wide change got a wrong verdict. Five single-service changes were blocked wrongly, all on
  the incident recordings of seed 5004, and two `cold-calls-overload-callee` changes passed.
- At 400,000 hosts, the first 80 harmless and 13 harmful fleet-wide changes all got the right verdict. That bounds the false alarm rate at about
  4% (95% confidence, if changes were independent), so it does not establish 0.5%. A harmless change costs about 180 core-seconds.

A larger sample at that size, with the same rule, missed both targets: seeds 5021 to 5032 blocked 12 of 109 harmless fleet-wide changes, and seeds
5101 to 5112 only 25 of 28 harmful ones.

| Seed | Error | Cause |
|---|---|---|
| 5028 | All nine harmless changes fail `no-fault` | The default stages. An edit that multiplies by 1 gives one service the same 9.6% of failed requests, and a push to that service alone passes. The rule blocks harm that smaller stages avoid, so this is its intended answer, but the labels ignore the plan. It is counted as an error. |
| 5025, 5026 | One and two harmless changes blocked, each time by one service | Not diagnosed |
| 5103, 5110 | A change that saturates one small service passes all 50 scenarios | Its `error_spike` of 0.24 to 0.35 is dismissed as contention. In `surge-fleet` it counts as contended with no failed request of its own. |
| 5106 | Twelve times the provisioning time passes | In `zone-loss-2`, contended services lose 2 to 10 times what others gain, but the background compares counts and worst cases, not sums. |

[verdict-groups.md](verdict-groups.md) has the fixes. The false passes' changes apply to all services: `set: {cpu_cost: 0.996}` (5103), `set: {cpu_cost: 1.004}` (5110) and
`multiply: {platform.provision_time: 11.953}` (5106). Letting a caller inherit contention only up to twice its callee's excess of errors did not help:
`surge-fleet` and `scattered-host-loss` still passed on the first two seeds. In `surge-fleet`, two thirds of all services are contended. Not tried: no background
for a service whose own settings change much more than the placebo's, and a comparison of summed regressions with summed improvements.

A change that collapses the whole fleet, such as 2.35 times the CPU everywhere, took almost eight minutes per deployed scenario at that size.
