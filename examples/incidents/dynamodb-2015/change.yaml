# Storage nodes should not abandon their membership requests.
name: retry-membership-requests
services: [storage-node]
set: {max_retries: 4, retry_budget: 4}
