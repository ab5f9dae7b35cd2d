# A stuck proxy should be restarted at once.
name: strict-liveness-probe
services: [ingress]
set: {repair.failure_threshold: 1}
