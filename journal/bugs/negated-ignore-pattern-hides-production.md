# negated-ignore-pattern-hides-production

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: twin-review.yaml has `ignore: ["overlays/*", "!overlays/production"]`, as a .gitignore would. Production cuts 6 replicas to 1.
- Got: Exit code 0, "No setting differs", and nothing under *Not reviewed*.
- Cause: internal/fleet/render/config.go, `loadConfig` accepts the pattern, and `isIgnored` reads `!` as a literal.
- Fix: `spec.CheckPattern` refuses negation and alternatives. `**` and absolute paths are refused too.
- Test: TestRevisionsAreComparedSourceBySource.
- Cost: None measured.
