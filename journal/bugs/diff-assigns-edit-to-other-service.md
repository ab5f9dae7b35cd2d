# diff-assigns-edit-to-other-service

- Found by: an independent tester (a model).
- Trigger: A file has the Deployments `cart` and `auth-store`, and the pipeline passes `--service cart`, which it needs for edits of the file's other objects. Edit or remove only `auth-store`.
- Got: The edit is applied to `cart`. Cutting `auth-store` from 23 to 9 replicas passes and `review-change` exits 0 (it fails without `--service`); removing `auth-store` sets `cart` to 0 replicas.
- Cause: internal/fleet/manifest/diff.go prefers `--service` to every workload's name, and diff.go counts only the workloads that differ.
- Fix: `--service` renames only a file's sole workload. Other objects go to the workloads that have their name or refer to them.
- Test: `TestDiffGivesEachEditItsServiceAndMeaning`.
