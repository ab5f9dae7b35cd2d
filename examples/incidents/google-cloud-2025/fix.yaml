# The first restart is still quick. Later ones back off, with jitter.
name: restart-with-backoff
services: [service-control]
set: {repair.backoff: 8s, repair.max_backoff: 5m}
