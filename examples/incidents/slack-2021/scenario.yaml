scenarios:
  - name: network-congestion
    description: Calls to the database take two seconds longer for ten minutes.
    faults: [{kind: slowdown, services: [chat-db], latency: 2s, at: 1h, duration: 10m}]
