# large-manifest-truncated

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: one rendered file has 34 MiB of ConfigMaps, and then a Deployment whose 6 replicas are cut to 1.
- Got: exit code 0, "No setting differs", and nothing under *Not reviewed*.
- Cause: api/spec/document.go, `ReadDocument` stops after `maxDocumentBytes`, and leaves the check to the parser. internal/fleet/render/source.go, `renderSource` uses another parser.
- Fix: `ReadDocument` refuses a file over its limit, so the edit needs an approval.
- Test: TestEveryChangedFileIsAccountedFor.
- Cost: See [the design](../review-accounting.md).
