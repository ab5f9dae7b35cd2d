# misspelled-service-is-silent

- Found by: a tester (a model) (K117).
- Symptom: In `hosts.csv`, `chekout` or `order_api` silently became a further service beside `checkout` or `order-api`.
- Cause: Only names that differ in letter case got a warning.
- Fix: The warning uses the rule by which the other files detect a typing error. It is no error, because `hosts.csv` defines the services, and `api` and `apis` can both exist.
- Test: `TestListSimilarNamesFindsTypingErrors`
- Cost: None.
