# scan-starves-under-load

- Found by: a reader of the scheduler, as a lead (K108).
- Symptom: While rehearsals kept all cores busy, a scan or a search for suggestions executed no step until its time limit. In the scheduler's simulation, so did one beside a stream of narrow `batch` rehearsals.
- Cause: Both guards against starvation, the promotion after a minute and the limit of the express share, looked only at rehearsals.
- Fix: They apply to every job for which a client waits.
- Test: `TestStepOfAScanEndsUnderSustainedLoad`.
- Cost: Under sustained load of a higher priority, a scan gets one step a minute, as a rehearsal gets one verdict. It can still reach its time limit, and takes those turns before later rehearsals of its priority.
