# including-overlay-hides-production-edit

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: `overlays/preview` includes `../production`, and sets its own namespace and one replica. Production cuts 6 replicas to 1.
- Got: Exit code 0, "No setting differs", and nothing under *Not reviewed*.
- Cause: internal/fleet/render/discover.go, `removeIncludedSources` removes production. internal/fleet/render/render.go, `addFile` takes its file for rendered.
- Fix: An included overlay is rendered too. A field that differs there, and in none of its includers, needs an approval.
- Test: TestEveryChangedFileIsAccountedFor.
- Cost: See [the design](../review-accounting.md).
