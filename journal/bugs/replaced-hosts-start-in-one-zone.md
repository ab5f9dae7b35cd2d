# replaced-hosts-start-in-one-zone

- Found by an independent tester (a model), in the first fixes of the verdicts after a6dcb8e.
- Got: An autoscaled service whose hosts were replaced starts with most hosts in one zone, and a harmless change fails its loss.
- Cause: The initial hosts were the first of the latest ones by name.
- Fix: Each zone gets its share.
- Test: TestAGrownServiceStartsWithItsHostsSpreadOverTheZones.
