# wider-change-hides-tipping-point

- Found by a review of the rule (a model) before a6dcb8e, and narrowed down with a sweep over `cpu_cost`.
- Got: A change that takes a service to 98% CPU in a surge fails alone. It passes beside less CPU on five other services, or on many equal services at once. Alone, it passes for some names of the service.
- Cause: Faint scores were suspects only if the whole change had at most four of them, improvements included. And one second pair with a lighter load cleared them.
- Wrong guess: The review blamed the breadth and chaos terms. The sweep's changes passed after one pair, before those apply.
- Fix: The four worst faint scores of each edit are suspects, unless that edit's own improvements balance them. They get four pairs, unless one improves them.
- Test: TestHarmJustShortOfATippingPointFailsAloneAndInAWiderChange.
