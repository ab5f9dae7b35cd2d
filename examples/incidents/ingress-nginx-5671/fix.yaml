name: tolerant-liveness-probe
services: [ingress]
set: {repair.failure_threshold: 12}
