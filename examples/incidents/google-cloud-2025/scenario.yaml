scenarios:
  - name: crashing-policy
    description: A policy with blank fields crashes every task until it is withdrawn.
    faults: [{kind: bad_value, services: [service-control], set: {crash: always}, at: 1h, duration: 10m}]
