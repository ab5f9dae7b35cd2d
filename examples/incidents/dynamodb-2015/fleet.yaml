services:
  table-metadata: {load_shedding: false, autoscaler.enabled: false}
