# review-misses-edits-behind-helpers

Found by a tester and a developer (models), as leads. In each case, a cut from 6 replicas to 1 passed `twin review` without a rehearsal or an approval.

| Case | Cause | Fix |
|---|---|---|
| `lookup`, or the release's namespace, behind a helper or in a packaged dependency | Only the text of one unpacked template was searched. | Archives are read, and inclusions are followed. |
| A test of `KubeVersion` beside another edit | Any rendered difference excused it. | That excuses only a test for an unsupported version. |
| A source with values that its deployer lacks | Only the deployer's values had to be in the source. | Both sets of values must be equal. |
| A chart whose edit an umbrella overrides | An included chart never counted as deployed on its own. | It does if a script passes values to it. |
| An application's `swagger.yaml` | The name made it inert. | Its content must be that tool's. |

- The rest of the umbrella's case is [umbrella-hides-edit-of-dependency](umbrella-hides-edit-of-dependency.md).
- Not reproduced: a plain manifest that moves out of its deployer's directory needs an approval.
- Test: `TestEditBehindAHelperOrADependencyNeedsAnApproval`.
- Cost: More approvals. An edit of values that a dependency's template names beside `lookup` needs one, as does a new version of such a template. The share of ordinary pull requests was not measured again on public repositories.
