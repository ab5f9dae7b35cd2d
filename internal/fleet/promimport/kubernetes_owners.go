package promimport

import (
	"cmp"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
)

// usualOwnerKinds has the kinds that hold one revision of a pod template, with the kind that usually owns them.
var usualOwnerKinds = map[model.LabelValue]model.LabelValue{"ReplicaSet": "Deployment", "ReplicationController": "DeploymentConfig"}

// listOwnerQueries returns the queries for pods and their owners, in the order in which their samples must be added.
func (c *cluster) listOwnerQueries() (queries []inventoryQuery) {
	const ownerLabels, isController = "owner_kind, owner_name", `owner_is_controller!="false",`
	for label, kind := range map[string]model.LabelValue{"replicaset": "ReplicaSet", "replicationcontroller": "ReplicationController", "deployment": "Deployment"} {
		queries = append(queries, inventoryQuery{label, selectLatest("kube_"+label+"_owner", isController, label+", "+ownerLabels), func(labels model.Metric, _ float64) {
			id, owner := workloadID{getObjectID(labels, model.LabelName(label)), kind}, getOwnerID(labels)
			if owner.kind == "<none>" || owner.kind == "" {
				owner = workloadID{}
			}
			c.owners[id] = cmp.Or(c.owners[id], owner) // An object may have been adopted.
		}})
	}
	// A pod that is never restarted runs to completion, whatever owns it.
	endingPods := map[[2]objectID]bool{}
	getKey := func(labels model.Metric) [2]objectID {
		return [2]objectID{getObjectID(labels, "pod"), getObjectID(labels, "uid")}
	}
	podLabels := "pod, uid, exported_namespace, exported_pod, " + clusterLabels + ", " + ownerLabels
	addPod := func(labels model.Metric, _ float64) {
		if endingPods[getKey(labels)] {
			c.endingOwners = append(c.endingOwners, string(labels["owner_kind"]))
		} else {
			c.addPod(labels)
		}
	}
	const hasOwner = `owner_kind!~"Job|Node|<none>|",`
	return append(queries,
		inventoryQuery{"pod", selectLatest("kube_pod_restart_policy", `type=~"Never|OnFailure",`, "pod, uid"), func(labels model.Metric, _ float64) {
			endingPods[getKey(labels)] = true
		}},
		// Of several owners, the controller comes first.
		inventoryQuery{"pod", selectLatest("kube_pod_owner", hasOwner+isController, podLabels), addPod},
		inventoryQuery{"pod", selectLatest("kube_pod_owner", hasOwner+`owner_is_controller="false",`, podLabels), addPod},
		inventoryQuery{"pod", selectLatest("kube_pod_labels", `label_serving_knative_dev_configuration!="",`, "pod, uid, label_serving_knative_dev_configuration"),
			c.bindPods(func(p *pod, labels model.Metric, _ float64) {
				p.workload.knativeName = string(labels["label_serving_knative_dev_configuration"])
			})})
}

func getOwnerID(labels model.Metric) workloadID {
	return workloadID{getObjectID(labels, "owner_name"), labels["owner_kind"]}
}

func (c *cluster) addPod(labels model.Metric) {
	if len(c.findPods(labels)) > 0 {
		return
	}
	podID, ownerID := getObjectID(labels, "pod"), getOwnerID(labels)
	added := &pod{uid: labels["uid"], cpuLimits: amounts{}, cpuRequests: amounts{}, memoryLimits: amounts{}, ownLimits: amounts{}}
	hasTemplateOwner := usualOwnerKinds[ownerID.kind] != "" && c.owners[ownerID] != workloadID{}
	if usualOwnerKinds[ownerID.kind] != "" {
		added.replicaSet, ownerID = labels["owner_name"], cmp.Or(c.owners[ownerID], ownerID)
	}
	owner := c.workloads[ownerID]
	if owner == nil {
		owner = &workload{id: ownerID, hasReplicaSets: hasTemplateOwner, containerUse: map[model.LabelValue][]containerUse{}, clusters: map[string]bool{}}
		c.workloads[ownerID] = owner
	}
	if name := getClusterName(labels); name != "" {
		owner.clusters[string(name)] = true
	}
	added.workload, c.pods[podID], owner.pods = owner, append(c.pods[podID], added), append(owner.pods, added)
}

// listWorkloads returns the workloads in a constant order.
func (c *cluster) listWorkloads() []*workload {
	return slices.SortedFunc(maps.Values(c.workloads), func(a, b *workload) int {
		return cmp.Or(cmp.Compare(a.id.Namespace, b.id.Namespace), cmp.Compare(a.id.Name, b.id.Name), cmp.Compare(a.id.kind, b.id.kind))
	})
}
