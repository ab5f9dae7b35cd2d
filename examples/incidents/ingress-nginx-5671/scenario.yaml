scenarios:
  - name: upstream-scales-up
    description: The upstream scales up, and each new endpoint list makes the proxies reload under load.
    faults: [{kind: traffic_surge, services: [upstream-app], factor: 1.8, at: 1h, duration: 20m}]
