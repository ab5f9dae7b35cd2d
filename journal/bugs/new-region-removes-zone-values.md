# A recording with a second region removes a zone's pushed value from all its hosts

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: no fault. `mode: new` is pushed to `zone-a` of `web`, 1 host per stage. The next recording adds one host of another service in region `west`, whose zone is also named `zone-a`.
- Got: at their next request, within 90 s, all 8 agents write the earlier value and reload, without a rehearsal, stage or budget. `config show` still lists the override.
- Cause: internal/fleet/snapshot/hostsfile.go:63 renames the zone to `east/zone-a`. internal/push/rollout/reconcile.go:77 takes that name, so the setting no longer applies, and line 191 exempts the removal from budgets.
- Fix: A setting follows its zone with or without the region prefix. It stores no region, so it also covers the new region's zone of that name.
- Test: TestRecordingDoesNotRemoveTheValueOfAZone.
