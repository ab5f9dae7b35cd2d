# A drain may take one replica at a time.
name: evict-one-at-a-time
services: [ledger]
set: {disruption_budget: 0.1}
