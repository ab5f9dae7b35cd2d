scenarios:
  - name: quiet-day
    description: The change is deployed, and nothing else happens.
