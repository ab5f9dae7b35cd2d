scenarios:
  - name: database-outage
    description: The database fails most queries for five minutes.
    faults: [{kind: errors, services: [ci-database], rate: 0.9, at: 1h, duration: 5m}]
