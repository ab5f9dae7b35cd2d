scenarios:
  - name: surge-during-reimage
    description: Maintenance holds one machine in three while demand on web rises by 40%.
    faults:
      - {kind: maintenance, rate: 0.34, at: 50m, duration: 2h}
      - {kind: traffic_surge, services: [web], factor: 1.4, at: 85m, duration: 20m}
