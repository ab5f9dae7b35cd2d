controllers:
  autoscaler:
    executable: ./hpa
    polling: true
    # The HPA truncates to a whole percent, but first averages over the hosts that are not ready.
    resolution: {cpu: 1%, partial_cpu: 0.1%}
