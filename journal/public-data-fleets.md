# Fleet directories from public data

Generated telemetry shares its author's assumptions, so three public data sets were also converted to fleet
directories. Neither the data nor the conversion script is in the repository. None of the sets has
per-host CPU together with a topology, so each mapping invents something.

| Source | Taken from the data | Invented | Size |
|---|---|---|---|
| Google's 2011 cluster trace, as aggregated in HiPro-IT/CPU-and-Memory-resource-usage-from-Google-Cluster-Data | Each job is a service, and the first column is `cpu_percent`. All 24 hours are written; the last six are used. | Each day of a job is one of its hosts. No calls. | 251 services, 1,600 hosts |
| Numenta's NAB, five CloudWatch CPU series | Values, gaps and off-grid timestamps; the last six hours of each series | Each EC2 series is a one-host service. The autoscaling group's mean is given to six hosts. | 5 services, 10 hosts |
| Amazon's PetShop, `high_traffic/noissue` | The call graph, service names with spaces, slashes and colons, and request counts as demand | CPU is 60% at a service's peak request count. One host per 100 requests, from 3 to 24. Calls are hard, with shares in proportion to the callers' request counts. Five nodes without metrics are dropped. | 39 services, 141 hosts, 42 calls |

In all three, timestamps are shifted by whole five-minute steps to end at the present, hosts go to
three zones round-robin, and a tenth as many spares (at least six) are added. `fleet.yaml` sets
`autoscaler.enabled: false`, because the recorded host counts are constant.

The reader accepted all three at the first attempt and detected the 5-minute interval. Coverage was
100%, 99.9% (one gap filled) and 100%.
