# A review accounts for every changed file

## Problem

`twin review` listed what it rendered, and passed the rest. A tester (a model) got "No setting differs" for 46 of 60 real commits of one repository that changed what it deploys.
Each miss had its own cause, such as an unknown extension, an unread dependency or a submodule. They shared one assumption: that a file which twin does not understand has no effect.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What passes unrendered | A list of inert files: prose, tools' settings, and programs whose deploying lines are equal | A list of dangerous files, which the next tool defeats |
| Which sources are rendered twice | All. The analysis of inputs only decides whether a file is accounted for, so its gaps cost an approval. | Sharing one rendering when no known input differs, which caused three of the misses |
| How an omission is approved | One edit of `unreviewed_files` under the key `pod.workload_change`, with a digest of both git trees. Approvals, teams and the history need no new path, and a server of 0.5.0 asks for an approval too. | A digest of the files alone, which would confirm guesses of a short secret file |
| Random values | A second rendering finds them. They become a placeholder of the revision, so they still differ, and equally in each review. | One constant, which would hide an edit in a text that also has a random part |
| Files outside a kustomization | A second build without the restriction, after a check of all its texts | A setting, which would not keep the pipeline's files unreadable |
| `minAvailable` | The model's drains keep the count. | An approval for each cut, which also blocks a cut that leaves evictions |

## Real commits

The latest first-parent commits of four public repositories, each with an `ignore` list of its other environments and packagings. The harness ran the rendering, the selection and the diff without a network,
on a fleet with one service for each workload, and no rehearsal. It counts only the approvals of these rules, and not those for uncovered fields.

| Repository | Commits | First rules: approval, refusal | Final: approval, refusal | Rehearsed |
|---|---|---|---|---|
| fluxcd/flux2-kustomize-helm-example | 60 | 11, 0 | 9, 0 | 17 |
| stefanprodan/podinfo | 120 | 43, 3 | 10, 3 | 15 |
| GoogleCloudPlatform/microservices-demo | 120 | 8, 0 | 7, 0 | 1 |
| onedr0p/home-ops | 60 | 22, 1 | 2, 1 | 48 |
| All | 360 | 24% | 8.9% | 81 |

The rules were tuned on these commits, so the share on others may be higher. Of the 113 commits that were not inert, 28% need a person.
The first rules asked for an approval after any edit of a pipeline that runs Helm, of an OpenAPI file, of a job with a workload's image, and under a component that only adds objects.
Podinfo's refusals are for one name in two namespaces, which the harness's fleet lacked. That of home-ops is a commit that empties a kustomization.
Without `ignore`, the Flux example had 14 refusals for two definitions. argoproj/argoproj-deployments has remote bases, which did not render offline: 39 of its 40 commits needed an approval.

After further rules for scripts and helpers, the latest commits of the first three were measured again, with new `ignore` lists, and without the diff:

| Repository | Commits | Approvals before, and after, [the rules for includers and outside files](bugs/review-misses-outside-deployers-and-imports.md) |
|---|---|---|
| fluxcd/flux2-kustomize-helm-example | 60 | 9, 9 |
| stefanprodan/podinfo | 120 | 12, 10 |
| GoogleCloudPlatform/microservices-demo | 120 | 47, 23 |

Those rules added none. The drop is from two corrections: a here-document with an object no longer makes each line of its pipeline count, nor does a provider's version its Terraform.
The total is 14%, or 10% if the 12 commits are ignored that edit only components which the cluster does not use.
Reviews of one directory, in the first two and in home-ops, needed 6 approvals for 240 commits instead of none, all for edits of the Flux object that deploys it.

## Cost

A comment edit among 11,000 manifests took 3.9, 3.9 and 5.3 s before, and 6.3, 7.5 and 6.8 s after, alternately on four shared cores. A commit of inert files renders nothing.
Remote dependencies are fetched for both revisions. A chart that calls `now` waits one second.

## Not done

- Pools of nodes in the model. The import [marks the workloads](bugs/import-ignores-zone-and-pool-bounds.md) that would need them.
- A sidecar's share: no new approach was tried.
- `up` has no evidence that tells a crashed and removed host from a scale-down.
