# Storage nodes should not give up on their membership requests.
name: retry-membership-requests
services: [storage-node]
set: {max_retries: 4, retry_budget: 4}
