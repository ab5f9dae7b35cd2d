scenarios:
  - name: leap-day
    description: No certificate can be created for 50 minutes, so no guest can boot, and a third of the nodes restart.
    faults:
      - {kind: errors, services: [certificates], rate: 1, at: 1h, duration: 50m}
      - {kind: mass_restart, services: [compute-node], fraction: 0.33, at: 1h1m}
