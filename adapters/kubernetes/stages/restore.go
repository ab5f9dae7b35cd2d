package stages

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
)

// fieldManager names this controller in the managed fields of a Deployment.
const fieldManager = "twin-stages"

// ownership says who manages the fields of a Deployment. An apply removes only the fields that its manager has applied before.
type ownership struct {
	ManagedFields []metav1.ManagedFieldsEntry `json:"managed_fields,omitempty"`
	LastApplied   string                      `json:"last_applied,omitempty"`
}

func getOwnership(deployment *appsv1.Deployment) *ownership {
	return &ownership{deployment.ManagedFields, deployment.Annotations[corev1.LastAppliedConfigAnnotation]}
}

// copyNestedMember returns the JSON object destination with the member spec.template of source, whose names have prefix.
// Either text may be empty.
func copyNestedMember(destination, source []byte, prefix string) []byte {
	var objects, specs [2]map[string]json.RawMessage
	for index, text := range [][]byte{destination, source} {
		objects[index], specs[index] = map[string]json.RawMessage{}, map[string]json.RawMessage{}
		_ = json.Unmarshal(text, &objects[index]) // A missing object has no members.
		_ = json.Unmarshal(objects[index][prefix+"spec"], &specs[index])
	}
	if objects[0] == nil || specs[0] == nil { // The text is null.
		return destination
	}
	template, hasTemplate := specs[1][prefix+"template"]
	if delete(specs[0], prefix+"template"); hasTemplate {
		specs[0][prefix+"template"] = template
	}
	if delete(objects[0], prefix+"spec"); len(specs[0]) > 0 {
		objects[0][prefix+"spec"], _ = json.Marshal(specs[0]) // Decoded JSON always encodes.
	}
	merged, _ := json.Marshal(objects[0])
	return merged
}

// restoreManagers returns current with the pod template's managers of old. The other fields keep theirs, because no reversal restores those.
func restoreManagers(current, old []metav1.ManagedFieldsEntry) (restored []metav1.ManagedFieldsEntry) {
	findFields := func(entries []metav1.ManagedFieldsEntry, entry metav1.ManagedFieldsEntry) []byte {
		index := slices.IndexFunc(entries, func(other metav1.ManagedFieldsEntry) bool {
			return other.Manager == entry.Manager && other.Operation == entry.Operation && other.Subresource == entry.Subresource
		})
		if index < 0 || entries[index].FieldsV1 == nil {
			return nil
		}
		fields, _ := entries[index].FieldsV1.MarshalJSON() // It returns the stored text.
		return fields
	}
	for _, entry := range slices.Concat(current, old) {
		if findFields(restored, entry) == nil {
			fields := &metav1.FieldsV1{}
			_ = fields.UnmarshalJSON(copyNestedMember(findFields(current, entry), findFields(old, entry), "f:")) // It stores the text.
			entry.FieldsV1 = fields
			restored = append(restored, entry)
		}
	}
	return restored
}

// restoreTemplate gives deployment the template of set, with the managers and the last applied configuration that this template had.
func (u *update) restoreTemplate(ctx context.Context, deployment *appsv1.Deployment, set *appsv1.ReplicaSet) error {
	current := getOwnership(deployment)
	if u.record.OldOwnership == nil {
		u.record.OldOwnership = current
		if err := u.records.saveRecord(ctx, u.record); err != nil {
			return err
		}
	}
	old := u.record.OldOwnership
	values := map[string]any{"/spec/template": getTemplate(set)}
	if current.LastApplied != "" && old.LastApplied != "" {
		annotations := maps.Clone(deployment.Annotations)
		annotations[corev1.LastAppliedConfigAnnotation] = string(copyNestedMember([]byte(current.LastApplied), []byte(old.LastApplied), ""))
		values["/metadata/annotations"] = annotations
	}
	deployments := u.cluster.AppsV1().Deployments(deployment.Namespace)
	_, err := deployments.Patch(ctx, deployment.Name, types.JSONPatchType, encodeReplacement(deployment, values), metav1.PatchOptions{FieldManager: fieldManager})
	return err
}

// restoreOwnership takes the restored fields from this controller, with which an apply would conflict. That needs a write of its own,
// because the API server gives each changed field to its writer.
func (u *update) restoreOwnership(ctx context.Context, deployment *appsv1.Deployment) error {
	isOwn := func(entry metav1.ManagedFieldsEntry) bool { return entry.Manager == fieldManager }
	if u.record.OldOwnership == nil || u.record.HasOldOwnership {
		return nil
	}
	managers := slices.DeleteFunc(restoreManagers(deployment.ManagedFields, u.record.OldOwnership.ManagedFields), isOwn)
	patch := encodeReplacement(deployment, map[string]any{"/metadata/managedFields": managers})
	_, err := u.cluster.AppsV1().Deployments(deployment.Namespace).Patch(ctx, deployment.Name, types.JSONPatchType, patch, metav1.PatchOptions{})
	u.record.HasOldOwnership = err == nil
	return err
}
