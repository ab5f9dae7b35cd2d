# removed-port-refuses-import

- Found by: a tester of the operator's tools (a model), at 60fe4f96.
- Trigger: The common relabeling of `web-0:9100` to `web-0`, or its reverse. After an hour without a recording, every start needs an approval.
- Got: exit 2, `the labels of --cpu-query are inconsistent: duplicate host "db-0"`, although the two series never overlap.
- Cause: internal/fleet/promimport/hosts.go keys `byLabel` by the raw label, and topology.go, `createRow` strips the port only afterwards.
- Fix: The series with and without the port become one host.
- Test: TestStalenessResetsAndNaNInRealPrometheus.
- Cost: None measured.
