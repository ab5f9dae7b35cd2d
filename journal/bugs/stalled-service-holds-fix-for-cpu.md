# stalled-service-holds-fix-for-cpu

- Found by: a tester (a model) of stages during outages.
- Symptom: A service stalled at a sixth of its CPU and 30% errors. Its fix waited after one host, for four times the CPU.
- Cause: The past CPU was scaled only by the error rate, although the number of requests had fallen too.
- Fix: A host whose errors the stage has ended is also allowed its CPU from before them.
- Test: `TestFixOfAStalledServiceIsAllowedItsCPUFromBeforeTheOutage`.
- Cost: After a fall in demand, a cost up to that earlier CPU passes. Of 500 doubled costs after errors at a low CPU, 7 complete instead of 3.
