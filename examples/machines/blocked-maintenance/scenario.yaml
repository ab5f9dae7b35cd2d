scenarios:
  - name: kernel-upgrade
    description: Every machine is drained and reimaged, one of each pool at a time.
    faults: [{kind: maintenance, rate: 0.25, at: 10m}]
