# idle-service-fails-load-ramp

- Found by: a tester of workflows (a model).
- Symptom: 1.6 times the CPU failed `changed-load-ramp` at 2% utilization, and more hosts never helped.
- Cause: The ramp raised every service to 65%, with no limit on its factor.
- Fix: A ramp of changed services stops at eight times the load, unless the change cuts the size. A limit of four was tried first: a tripled cost at 8% utilization then only needed an approval.
- Test: `TestMoreHostsHelpAServiceThroughTheLoadRamp`.
- Cost: A service that is below 8% at its largest size gets a weaker ramp. A doubled `cpu_cost` on nine hosts now passes up to 5% utilization, needs an approval at 6%, and fails from 7%; 0.5.0 failed it from 2%.
  A tester reported that as a possible regression. It is this fix: those that pass serve eight times their recorded peak at the doubled cost, and the limit does not move with earlier steps.
