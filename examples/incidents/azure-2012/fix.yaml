name: heal-with-circuit-breaker
services: [compute-node]
set: {repair.max_unhealthy: 0.28}
