# Every replica of the ledger must stay available.
name: protect-ledger
services: [ledger]
set: {disruption_budget: 0}
