# zone-edit-of-service-key-ignored

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: `max_backends: 1` or `replicas: 0` in an edit that names all zones of db, beside any edit of db without zones (here an inert key).
- Got: All 50 pass with evidence `modelled`.
- Cause: Service-wide keys (`replicas`, `max_backends`, `autoscaler.*`, `repair.max_unhealthy`) are read from variant 0. That has only the edit without zones, or else that of the first target host, so all other zone values are dropped: internal/model/parameters.go:132, internal/model/sizing.go:21, internal/model/totals.go:224.
- Fix: A submission with `zones` on a key of the whole service is refused.
- Test: TestEditsWithoutASingleMeaningAreRefused.
