scenarios:
  - name: network-disruption
    description: Membership requests time out for two minutes.
    faults: [{kind: slowdown, services: [table-metadata], latency: 2s, at: 1h, duration: 2m}]
