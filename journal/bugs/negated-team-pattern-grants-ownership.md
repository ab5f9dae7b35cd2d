# negated-team-pattern-grants-ownership

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: A policy gives `platform` the services `["*", "!web"]`, and `storefront` the service `web`. A token of `platform` starts a change of `web`.
- Got: The policy is accepted silently, and the gate opens.
- Cause: api/spec/access.go, `MatchesService` reads `!` as a literal, and policy.go, `parseServicePattern` accepts it.
- Fix: A new policy passes `spec.CheckPattern`. A stored one still opens, and keeps its meaning.
- Test: TestApprovalOfAnUnrenderedFileBindsToTheRevisions.
- Cost: None measured.
