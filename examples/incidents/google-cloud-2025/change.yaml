# A crashed task should come back at once.
name: restart-without-backoff
services: [service-control]
set: {repair.backoff: 0s, repair.max_backoff: 0s}
