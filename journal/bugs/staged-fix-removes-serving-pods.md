# staged-fix-removes-serving-pods

- Found by a tester of Kubernetes, on the real control plane. Fixed. Release 0.5.0 did not have it.
- Got: While the fix of a stuck update was staged, 3 s without readiness replaced all 7 serving pods by pods of the crashing template.
- Cause: The ReplicaSet of an earlier template was limited to its available pods, and the replaced template got the rest.
- Fix: `divideReplicas` treats all old ReplicaSets alike. None grows while another shrinks, unavailable pods are removed first, and added pods go to the one with the most available pods.
- Test: `TestFixOfStuckUpdateKeepsTheServingTemplate`, and `TestSizesKeepTheCapacityAndThePermits`, which had required the faulty limit.
- Cost: Added pods, also those of a reverse stage, can have an earlier template than the replaced one.
