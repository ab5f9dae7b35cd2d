// Package stages updates a Deployment's pods in the stages of a rollout. Each replica is one host of the rollout, whose write
// releases a pod that a scheduling gate holds. journal/kubernetes-stages.md explains the design.
package stages

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	typedcorev1 "k8s.io/client-go/kubernetes/typed/core/v1"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/manifest"
)

// holdsLabel marks the ConfigMap of a record. The chart's admission policy reads those in which it is true.
const holdsLabel = "twin.internal/holds-pods"

// record is the durable state of one Deployment's update. It exists from the admission until all pods have one template.
type record struct {
	Namespace string              `json:"namespace"`
	Name      string              `json:"name"`
	UID       types.UID           `json:"uid"`
	Rollout   api.WorkloadRollout `json:"rollout"`
	// TemplateDigest identifies the admitted template until NewHash names its ReplicaSet. OldHash names that of the replaced template.
	TemplateDigest string `json:"template_digest"`
	NewHash        string `json:"new_hash,omitempty"`
	OldHash        string `json:"old_hash"`
	// FreeHashes names the ReplicaSets whose pods are not held.
	FreeHashes []string `json:"free_hashes,omitempty"`
	// References names the ConfigMaps and Secrets that either template reads.
	References []manifest.PodReference `json:"references,omitempty"`
	// Updated holds the indexes of the replicas with the new template, in the order of their writes. Others holds the rest.
	Updated []int `json:"updated,omitempty"`
	Others  []int `json:"others,omitempty"`
	// Retired holds the indexes that a scale-down has removed from Updated. An added replica with one of them would appear to have drifted.
	Retired []int `json:"retired,omitempty"`
	// Pods has an entry for each replica in Updated that has had a pod.
	Pods map[int]podHistory `json:"pods,omitempty"`
	// BaselineMillicores is the mean CPU of the pods with the old template at their first reading.
	BaselineMillicores int64 `json:"baseline_millicores,omitempty"`
	// AdmissionCount counts the repeated admissions of the template. Each restarts writeTimeout.
	AdmissionCount int `json:"admission_count,omitempty"`
	// OldOwnership is that from before the admission. It is nil in a record of release 0.5.0.
	OldOwnership *ownership `json:"old_ownership,omitempty"`
	// HasOldOwnership is true once a reversal has restored OldOwnership.
	HasOldOwnership bool `json:"has_old_ownership,omitempty"`
	// IsReverted is true once the rollout has ended with all replicas in Others, or is lost, and the Deployment has the old template.
	// The record then yields to that of another update.
	IsReverted bool `json:"reverted,omitempty"`
	// IsReversing is true from just before the old template is restored.
	IsReversing bool `json:"reversing,omitempty"`
	// IsAbandoned is true while only the abort of the rollout remains.
	IsAbandoned bool `json:"abandoned,omitempty"`

	stored metav1.ObjectMeta
	// storedText is the encoding that was last read or saved.
	storedText string
	// oldSetName is that of the ReplicaSet with OldHash. Only a new record has it.
	oldSetName string
}

// resize adds replicas with the old template, or removes first those that the update has yet to write, and then those of the earliest stages.
// In each list, it removes a failed replica or one for which isWaiting is true last, because the current stage depends on those.
func (r *record) resize(replicaCount int, isWaiting func(index int) bool) {
	excess := len(r.Updated) + len(r.Others) - replicaCount
	lists := []*[]int{&r.Others, &r.Updated}
	if r.IsReversing {
		slices.Reverse(lists)
	}
	for _, list := range lists {
		for _, keepsNeeded := range []bool{true, false} {
			*list = slices.DeleteFunc(*list, func(index int) bool {
				if excess <= 0 || keepsNeeded && (r.Pods[index].Failure != "" || isWaiting(index)) {
					return false
				}
				if excess--; list == &r.Updated {
					r.Retired = append(r.Retired, index)
					delete(r.Pods, index)
				}
				return true
			})
		}
	}
	for index, used := 0, slices.Sorted(slices.Values(slices.Concat(r.Updated, r.Others, r.Retired))); excess < 0; index++ {
		if _, found := slices.BinarySearch(used, index); !found {
			r.Others, excess = append(r.Others, index), excess+1
		}
	}
}

func (r *record) listIndexes() []int {
	return slices.Sorted(slices.Values(slices.Concat(r.Updated, r.Others)))
}

func (r *record) encode() string {
	encoded, _ := json.Marshal(r) // Plain data always encodes.
	return string(encoded)
}

func computeDigest(value any) string {
	encoded, _ := json.Marshal(value) // Plain data always encodes.
	return fmt.Sprintf("%.16x", sha256.Sum256(encoded))
}

func formatRecordName(namespace, deployment string) string {
	return "update-" + computeDigest([]string{namespace, deployment})
}

// recordStore keeps the records in the controller's own namespace, where a workload's owners cannot edit them.
type recordStore struct {
	configMaps typedcorev1.ConfigMapInterface
}

func decodeRecord(object *corev1.ConfigMap) (*record, error) {
	decoded := &record{stored: object.ObjectMeta, storedText: object.Data["record"], Pods: map[int]podHistory{}}
	if err := json.Unmarshal([]byte(object.Data["record"]), decoded); err != nil {
		return nil, fmt.Errorf("decode ConfigMap %s: %w", object.Name, err)
	}
	return decoded, nil
}

// readRecord returns nil if there is none.
func (s recordStore) readRecord(ctx context.Context, name string) (*record, error) {
	object, err := s.configMaps.Get(ctx, name, metav1.GetOptions{})
	if apierrors.IsNotFound(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return decodeRecord(object)
}

// saveRecord creates a new record, and otherwise replaces only the version that r was read from. It skips an unchanged one.
func (s recordStore) saveRecord(ctx context.Context, r *record) (err error) {
	encoded := r.encode()
	if encoded == r.storedText {
		return nil
	}
	object := &corev1.ConfigMap{ObjectMeta: r.stored, Data: map[string]string{
		"record": encoded, "namespace": r.Namespace, "deployment": r.Name, "free_hashes": strings.Join(r.FreeHashes, ","),
	}}
	object.Name, object.Labels = formatRecordName(r.Namespace, r.Name), map[string]string{holdsLabel: strconv.FormatBool(!r.IsAbandoned)}
	if object.ResourceVersion == "" {
		object, err = s.configMaps.Create(ctx, object, metav1.CreateOptions{})
	} else {
		object, err = s.configMaps.Update(ctx, object, metav1.UpdateOptions{})
	}
	if err == nil {
		r.stored, r.storedText = object.ObjectMeta, encoded
	}
	return err
}

func (s recordStore) deleteRecord(ctx context.Context, r *record) error {
	return s.configMaps.Delete(ctx, r.stored.Name, *metav1.NewRVDeletionPrecondition(r.stored.ResourceVersion))
}
