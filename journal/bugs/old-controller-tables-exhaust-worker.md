# old-controller-tables-exhaust-worker

- Found by: a tester of the core (a model).
- Symptom: On a worker with 512 MiB, the fourth and every later candidate of an autoscaler ended `incomplete` at the memory limit, for two hours.
- Cause: A worker kept the transition table and the processes of each executable and `args` until two idle hours had passed. Memory pressure freed none.
- Fix: Above 65% of live memory, it removes the controllers that have been idle for a second. It never keeps more than 16 idle ones. The manual had also understated the table of a one-core worker by half.
- Test: `TestIdleControllersAreRemovedOnRequestAndBeyondTheirLimit`.
- Cost: a worker that stays above 65% refills the table of its fleet's controller after each idle second.
