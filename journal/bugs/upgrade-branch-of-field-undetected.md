# upgrade-branch-of-field-undetected

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: A template has one replica if `.Release.IsInstall`, and otherwise `replicaCount`. That value falls from 6 to 1.
- Got: Exit code 0, "No setting differs", and nothing under *Not reviewed*.
- Cause: internal/fleet/render/conditional.go, `addConditionalObjects` keeps the install's version of each object that both renderings have.
- Fix: The fields that only an upgrade or an API gives are compared, and a difference needs an approval.
- Test: TestEveryChangedFileIsAccountedFor.
- Cost: See [the design](../review-accounting.md).
