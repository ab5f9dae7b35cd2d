# The controller contract

## Problem

Polling three controllers for 3,000 services over six hours is about 11 million decisions a run, and a rehearsal has at
least 100 runs. Controller state is also part of a logical process's state, so any stale timestamp in it keeps a
candidate run from rejoining its control. The contract had to avoid both, and still let the stock autoscaler behave like
a polling one.

## Decisions

**Wake conditions are plain data**: a time, a change flag and two thresholds on one signal. The model tests them without
building an observation. Measured on the reference fleet (seed 1, sequential engine):

| Run | Autoscaler | Repair | Pusher |
|---|---|---|---|
| No fault | 3,414 decisions | 3,592 | 3,110 |
| One zone lost for 30 minutes | 11,988 | 16,543 | 6,554 |

3,000 in each cell are the initial call per service. A linked decision on generated inputs takes 159 to 184 ns
(autoscaler), 64 to 80 ns (repair) and 665 to 763 ns (pusher, half of the inputs with a rollout); only starting a stage
allocates. These are three runs of `BenchmarkLinkedDecision` on a shared machine.

**The scale-down window without polling.** The recommendation is a monotonic step function of utilization for fixed host
counts. A binary search finds the range in which it is constant, and that range is the wake condition. The window is a
monotonic queue that gains an entry only when the recommendation falls. Recommendations are clamped to the host limits
before they enter it, which Kubernetes does afterwards. The sizes are the same while the limits stay the same, and an
idle service at `min_hosts` is not woken by every percent. `TestWakeConditionsMatchPolling` holds this to a reference
that polls and stores every recommendation, over 200 random walks of 1,000 periods.

**Repair and the pusher have no state.** Per-host history and rollout progress are in the observation. The alternative,
history in the state bytes, was not built: the model already has host columns, it would have decoded and copied the
history on every decision, and a live rollout would have had to replicate opaque state to survive a leader change. A
custom controller can still keep state.

**Repair settings are a list**, indexed by each host's config version. `max_unhealthy` is a service-wide condition, but
each host is judged by its own version's value, so a staged change cannot act on unstaged hosts.

**Jitter comes from a per-instance seed**, hashed with the host and the time of its last repair. A new random value per
call would make a host's due time depend on how often the controller happened to be woken.

**Two deliberate choices in the stock logic.** The circuit breaker always allows one host, or a service of one or two
hosts would never be repaired under the default of 0.4. Target tracking does not multiply pending hosts; otherwise one
overload would compound every period until `max_hosts`, long before the first host is provisioned.
