# order-reveals-names-of-secret

- Found by a developer (a model).
- Symptom: A change's `order` listed the names within a secret list or mapping, such as the tokens of `{TOKEN: role}`. Viewers and workers could read them, and the digest depended on them.
- Fix: The server saves those entries as one secret, and the change keeps its reference. A start puts them into the rollout's record. A controller's agent gets no order.
- Rejected: Dropping the entries gives hosts another order than the author's. Refusing them refuses every edit of a list with a password.
- Test: `TestOrderRevealsNoNameWithinASecretValue` and `TestLaterDeclarationHidesTheOrderOfAValue` in `test/gate`.
