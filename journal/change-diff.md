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
| Reading objects | Kubernetes' typed API: it drops fields that it does not know | Untyped trees |

## Old values

The first change of an image was reported as `image (unset) -> app:2`, because no import or rollout had given the key a value.

| Option | Decision |
|---|---|
| Import the manifests' other fields as settings | Rejected. It does nothing for application files, puts every environment variable into snapshots, and makes each a source of drift. |
| Old values in the change, as part of its digest | Rejected. Equal edits would no longer share verdicts. |
| `previous`, outside the digest, merged into reports | Chosen. The current config wins where it has a value, and the server drops secret ones before it stores the change. |
