# script-input-of-helm-is-inert

- Found by: a tester of the Kubernetes fixes (a model).
- Got: A cut exited with 0 if a script wrote Helm's values with a here-document, exported the count for `envsubst`, or set it with `sed`.
- Cause: The review followed the variables that a deploying line names, and no file or environment that it reads.
- Fix: Each line of a script or pipeline that deploys counts, except comments and the versions of actions. So does each line of a script that it includes, or names in a deploying command.
  In a script that only runs such a one, assignments count anywhere in a line. More parsing was rejected, because a shell has too many ways to pass a value.
- Test: `TestEachLineOfADeployingScriptCounts`.
- Cost: Any edit of a Makefile or a pipeline with a deploying command needs an approval or an `ignore` entry.
  Of the 300 commits in [review-accounting.md](../review-accounting.md), 30 edit other lines of such a file, many in end-to-end tests. That is an estimate from the diffs, without `ignore`, and some of them needed an approval before.
