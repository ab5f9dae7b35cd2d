# same-address-in-two-regions-merged

- Found by: an independent tester (a model).
- Trigger: the default import. Two regions use the same private addresses. Each has 6 hosts of `web`, whose series exist at the same time and differ in `region` and `zone`.
- Got: 6 hosts, all in `west`, "coverage 100.0%" and no warning. The region `east` and its demand are lost.
- Cause: internal/fleet/promimport/topology.go compares only the service label of a host's series, and line 93 takes their maximum.
- Fix: Simultaneous series in two zones or regions are an error.
- Test: `TestReusedHostNames`.
