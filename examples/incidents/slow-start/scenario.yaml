scenarios:
  - name: callee-scales-up
    description: A surge makes card-vault scale up, and its membership push restarts orders.
    faults: [{kind: traffic_surge, services: [card-vault], factor: 1.6, at: 30m, duration: 20m}]
