# reused-name-fills-absent-hosts

- Found by: an independent tester (a model).
- Trigger: a service scales from 12 hosts to 3 for 2.5 hours and back. The new hosts have the old names, as with a StatefulSet, a warm pool or reused IP addresses. Both the default import and `--preset kubernetes`.
- Got: 72 host hours: 12 hosts at constant CPU throughout. The trough and the fourfold rise are lost. There is no warning; only the coverage figure is lower.
- Cause: internal/fleet/promimport/hosts.go writes both lifetimes under one host name, and internal/fleet/telemetry/grid.go fills the time between them with the last sample.
- Fix: Pods are identified by `uid`, and earlier pods of a name become `NAME~1` and so on. A machine is split where it lacks `up` for over five minutes while others have it.
- Test: `TestReusedHostNames`.
