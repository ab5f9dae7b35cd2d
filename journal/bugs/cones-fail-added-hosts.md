# cones-fail-added-hosts

- Found by: a developer (a model), with `BenchmarkAgedFleet` of internal/bench/accuracy.
- Symptom: In a rack loss without enough spares, two more hosts for one service failed with a mean of 9 to 11 margins for another, in 12 pairs. The oracle found no harm.
- Cause: Most likely, only the services of a cone react to a missing host, so they bear a shortage that an exact run spreads over all that wait. With exact pairs the same changes pass or have means near 3, and 2 of 150 common-sense changes fail after 1,000 pushes instead of 5 and 9.
- Fix: `competesForSpares`. If a change requests hosts and the control has the note `hosts_exhausted`, exact pairs replace the cones that find harm.
- Test: `TestConesDoNotFailAddedHostsInARaceForSpares`.
- Cost: Up to 31 exact pairs in each such scenario. Not timed.
