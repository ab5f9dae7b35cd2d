# Changes from manifests

## Problem

Most deployed commits edit a manifest or an application's file, and a change file had to be typed by hand. A translation that drops a field would pass a change that nobody rehearsed.

## Design

Each object is flattened to dotted paths. The fields that a built-in key represents are taken out, and every other difference becomes an opaque key. The result goes through the parser of changes.
No option below was measured; each was decided by whether it can give a false pass.

| Question | Rejected | Chosen |
|---|---|---|
| An autoscaler's CPU target, which refers to the request | Setting the percentage: it is wrong whenever request and limit differ | A fraction of the limit if the file states both, and otherwise a factor |
| A startup probe | Its deadline as `repair.startup_grace`: repair then adds its failure threshold, and tolerates a start that the kubelet kills | The deadline less that time |
| Finding differences | Kubernetes' typed API: it drops fields that it does not know | Untyped trees |

## Old values

The first change of an image was reported as `image (unset) -> app:2`, because no import or rollout had given the key a value.

| Option | Decision |
|---|---|
| Import the manifests' other fields as settings | Rejected. It does nothing for application files, puts every environment variable into snapshots, and makes each a source of drift. |
| Old values in the change, as part of its digest | Rejected. Equal edits would no longer share verdicts. |
| `previous`, outside the digest, merged into reports | Chosen. The current config wins where it has a value, and the server drops secret ones before it stores the change. |

## Which fields need an approval

Each harmful field was a special case, and any other passed as an opaque key. Testers kept finding more: a mesh's timeout, a node pool's
disruption budget, a `hostPort` of an init container, a chart's `replicaCount`. The rule is now the inverse, with a short list of covered fields.

Objects are still flattened as untyped trees, so that an unknown field is a difference. What a field means is read from Kubernetes' own types.

### Measurement

The sample is the latest 100 commits of a public repository that modify an untemplated file with a workload. An edit is one workload that differs,
in its unchanged file. It needs an approval if the diff has `pod.unmodelled_fields` or `pod.added_limits`. No fleet was recorded, so the approvals
that depend on an import, such as a request that fits no node, are not counted. The list of covered fields was final before the second set was run.

| Repository | Commits | With an approval | Edits | With an approval | Those with the old rule |
|---|---|---|---|---|---|
| GoogleCloudPlatform/oss-test-infra | 98 | 1 | 1,102 | 4 | 0 |
| GoogleCloudPlatform/microservices-demo | 86 | 25 | 836 | 161 | 0 |
| GoogleCloudPlatform/bank-of-anthos | 100 | 6 | 305 | 23 | 6 |
| sourcegraph/deploy-sourcegraph | 95 | 26 | 658 | 43 | 0 |
| mozmeao/www-config | 100 | 0 | 315 | 0 | 0 |
| ipni/storetheindex | 93 | 25 | 121 | 36 | 30 |
| wuvt/k8s-manifests | 1 | 0 | 1 | 0 | 0 |
| **First set** | 573 | 14.5% | 3,338 | **8.0%** | 1.1% |
| istio/test-infra | 98 | 5 | 977 | 9 | 5 |
| gardener/ci-infra | 100 | 0 | 446 | 0 | 0 |
| AudiusProject/audius-k8s-manifests | 100 | 4 | 292 | 5 | 0 |
| cds-snc/notification-manifests | 76 | 29 | 268 | 89 | 31 |
| redhat-appstudio/infra-deployments | 60 | 13 | 114 | 16 | 8 |
| Patina-Network/k8s-manifests | 60 | 22 | 113 | 48 | 15 |
| **Held-out set** | 494 | 14.8% | 2,210 | **7.6%** | 2.7% |

The target of a tenth holds for edits, but not for commits, and not in five of the 13 repositories. A repository whose bots update many images at once
lowers the mean. If edits of the files' other objects count too, 20% of the held-out commits need an approval. 40 edits are errors (41 with the old
rule), most of them for a file that has `env` twice with different values.

A tester's 350 hand-written edits then found that context in other files, heap sizes, references to config data and deletions in patches passed.
On a new sample of the same repositories (6,479 edits in 1,107 commits), the rules for those changed the approvals from 488 to 483, or 7.5%.

### Options

| Option | Decision |
|---|---|
| Cover any plain label that no selector in the diff reads | Tried, and wrong: the Service is usually in another file. An existing label now needs a descriptive name, and the import lists the selected ones. |
| Compare resources with an imported LimitRange's bounds | Rejected. A change holds factors, and not each container's values, so any edit of resources under imported bounds needs an approval. |
| Cover `securityContext`, service accounts, probe handlers, placement and added containers, which cause most approvals | Rejected. A staged push would notice many such faults, but the envelope bounds none, and the cluster does not follow twin's stages. |
| Cover `image` and `env` at any path of any object | Rejected. `image` can be that of nodes, and `env` a label in a selector. |
| A plain annotation is one that ends in `-name`, `-version` or `-hash` | Tried, and wrong: it ignored a load balancer's name and a proxy's HTTP version. |
| Judge a request against the nodes in the diff | The diff has no fleet. It states the request as an inert key, and the verdict compares that with the import's limit. `previous` could not carry it, because that is outside the digest. |
| Pass quantities to Kubernetes' parser unchecked | It did not end on `1e-2000000000`, so exponents of four digits are refused first. |

The package was expected to shrink, and grew from 1,935 to about 2,200 lines. The deleted parsing and special cases were smaller than the added
context, sets of objects and chart values. The API types add about 9 MB to the binary.

### Libraries for files

| Library | Result |
|---|---|
| go.yaml.in/yaml/v3 | Reads all escapes of YAML 1.2 but `\/`. |
| go.yaml.in/yaml/v4 | Chosen: it reads all, with the same nodes. It no longer infers the tag of a node that is built by hand, which first turned every JSON number into a string. |
| goccy/go-yaml | Reads all, and surrogate pairs, but has another tree. |
| tailscale/hujson | Chosen for comments and trailing commas. It has no depth limit, so it gets no text with over 100,000 brackets. |
