name: retry-membership-requests-within-budget
services: [storage-node]
set: {max_retries: 4, retry_budget: 0.2}
