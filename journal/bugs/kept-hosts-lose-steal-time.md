# kept-hosts-lose-steal-time

- Found by: a tester of the operator's tools (a model), at 60fe4f96.
- Trigger: `--keep-hosts`, and `instance` differs from the name in `hosts.csv` by a port other than 9100 (by the code, also by letter case). The telemetry itself is matched.
- Got: With --keep-hosts and an exporter port other than 9100, 25% steal time gives no unmodelled.cpu and no warning
- Cause: internal/fleet/promimport/steal.go, `findStolenCPU` compares names exactly, or with `:9100`, instead of using `telemetry.HostIndex` as `readExistingHosts` does.
- Fix: Hosts are matched by `telemetry.HostIndex`.
- Test: TestMachineCPUIsWhatItsProcessesUse.
- Cost: None measured.
