# cpu-cut-of-fixed-service-needs-approval

- Found by: a developer (a model), by reading.
- Got: The diff of a harmless CPU cut was `unverified` for a service with `autoscaler.enabled: false`.
- Cause: The diff multiplies the target of any autoscaler that may exist, and an edit of a disabled autoscaler is unverified.
- Fix: A factor of that target needs no approval. Enabling the autoscaler is rehearsed with the product.
- Test: `TestUnverifiedKeysNameWhatIsMissing`.
