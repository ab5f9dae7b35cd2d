# other-versions-hide-platform-joint-harm

- Found by: a tester of verdicts (a model). 0.5.0 has it too.
- Symptom: `platform.provision_time: 3h` with 1.5 times the `cpu_cost` of db fails `changed-load-ramp`. With a harmless release of five unconnected services in the same change, all 50 scenarios passed.
- Cause: The whole change meets a part's faults only if the part alone is no plain pass. A part of services had no platform keys or upgrades, and the platform's part had no edits and no upgrades.
- Fix: Platform keys and upgrades act on every service, so every part keeps them (`addFleetPart`). Its faults are still those of its services.
- Test: `TestOtherVersionsDoNotHideTheJointHarmOfAPlatformKeyAndAnEdit`. Upgrades have no test of their own; beside an edit they already needed an approval, except the pusher's.
- Cost: None for a change without such keys. With them, each part has exact pairs instead of cones, and an upgrade beside edits has one more part.
  A platform key with an edit of eight services, on 900 hosts in 100 services, takes 7.3 and 7.9 core-seconds instead of 5.3 and 5.4. The edit alone takes 2.3 to 2.8 either way.
