# manifest-context-gaps

Found by an independent tester (a model), among about 180 edits of one Deployment and its objects. These passed without an approval:

| Edit | Fix |
|---|---|
| A heap above the memory limit, in a ConfigMap or as `MaxHeapSize` or `MaxRAMPercentage` | The environment is resolved through ConfigMaps. |
| `GOMAXPROCS` cut below the CPU limit | It counts as the raised limit does. |
| A reference to a key that its ConfigMap or Secret lacks | It counts as the key's removal does. |
| A label that a selector expression reads, as Calico's does | Each word of the expression counts as selected. |
| Another API group in an autoscaler's target | Only another version is covered. |
| A pod's `prometheus.io` annotation beside an autoscaler of custom metrics | It counts as a monitor does. |
| A DaemonSet's `maxUnavailable: 20`, judged on an assumed 100 pods | A higher count needs an approval, and an import judges the recorded pods. |

Left to the envelope and the stages, like a wrong image: a read-only or removed mount, `imagePullPolicy: Never`, and an init container's command.
The tests are in `internal/fleet/manifest`, and `TestUpdateOfADaemonSetIsJudgedOnItsRecordedPods`.
