# Healing should not stop just because many nodes need it.
name: heal-without-limit
services: [compute-node]
set: {repair.max_unhealthy: 1}
