package stages

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"strconv"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/push/agent"
)

// replicaState is what the agent sees of a replica.
type replicaState struct {
	agent.ReplicaStatus
	isUpdated bool
}

// publishReplicas assigns the released pods to the replicas of their template. A replica keeps its pod for as long as that exists.
func (u *update) publishReplicas() {
	previous, next := *u.replicas.Load(), map[int]replicaState{}
	for isUpdated, indexes := range map[bool][]int{false: u.record.Others, true: u.record.Updated} {
		released, unassigned := u.view.selectGroup(isUpdated).released, map[string]*corev1.Pod{}
		for _, pod := range released {
			unassigned[pod.Name] = pod
		}
		for _, index := range indexes {
			status := agent.ReplicaStatus{IsStarting: true}
			if pod := unassigned[previous[index].Name]; pod != nil {
				status = describePod(pod, !previous[index].IsStarting)
				delete(unassigned, pod.Name)
			}
			next[index] = replicaState{status, isUpdated}
		}
		spares := slices.DeleteFunc(slices.Clone(released), func(pod *corev1.Pod) bool { return unassigned[pod.Name] == nil })
		for _, index := range indexes {
			if next[index].Name == "" && len(spares) > 0 {
				next[index], spares = replicaState{describePod(spares[0], false), isUpdated}, spares[1:]
			}
			state := next[index]
			state.StartError = cmp.Or(state.StartError, describeCreationError(u.view.sets[u.getAwaitedHash(index, state)]))
			next[index] = state
		}
	}
	u.replicas.Store(&next)
}

// getAwaitedHash returns that of the ReplicaSet from which a replica needs a pod, or "".
func (u *update) getAwaitedHash(index int, state replicaState) string {
	switch {
	case state.Name != "":
		return u.waiting[index]
	case state.isUpdated:
		return u.record.NewHash
	}
	return u.record.OldHash
}

// writeReplica gives a replica a pod with or without the new template. It releases the pod before it stores that, so that no release
// outlasts its permit. After a crash between the two, the next write takes that pod.
func (u *update) writeReplica(index int, isUpdated bool, isPermitted func() bool) error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	ctx, cancel := context.WithTimeout(u.ctx, requestTimeout)
	defer cancel()
	r := *u.record
	source, destination, hash := &r.Others, &r.Updated, r.NewHash
	if !isUpdated {
		source, destination, hash = destination, source, r.OldHash
	}
	switch {
	case u.view != nil && slices.Contains(*destination, index):
		return nil
	case u.view == nil || !slices.Contains(*source, index) || isUpdated && r.IsReversing || !isPermitted():
		return agent.ErrWriteDeferred
	case !isUpdated && !r.IsReversing:
		r.IsReversing, r.FreeHashes, u.view = true, nil, nil // The next reconciliation restores the template.
		return deferWrite(u.records.saveRecord(ctx, &r))
	}
	if group := u.view.selectGroup(isUpdated); len(group.released) <= len(*destination) {
		if len(group.held) == 0 {
			return deferWrite(u.requestPod(ctx, index, hash, len(*destination)))
		}
		if err := u.releaseOldest(ctx, group); err != nil {
			return deferWrite(err)
		}
	}
	*source, *destination = slices.DeleteFunc(slices.Clone(*source), func(other int) bool { return other == index }), append(slices.Clone(*destination), index)
	if err := u.records.saveRecord(ctx, &r); err != nil {
		u.view = nil
		return deferWrite(err)
	}
	*u.record = r
	delete(u.waiting, index)
	u.publishReplicas()
	return nil
}

// deferWrite logs err, which may be nil. A failed request leaves the replica as it was, and the next one may succeed.
func deferWrite(err error) error {
	if err != nil && !apierrors.IsConflict(err) {
		slog.Warn("cannot write a replica", "error", err)
	}
	return agent.ErrWriteDeferred
}

// requestPod makes the ReplicaSet with hash large enough for its replicaCount replicas, and for all that wait with a permit.
// Under a small maxSurge, a stage would otherwise end before most of its pods exist.
func (u *update) requestPod(ctx context.Context, index int, hash string, replicaCount int) error {
	maps.DeleteFunc(u.waiting, func(_ int, otherHash string) bool { return otherHash != hash })
	u.waiting[index] = hash
	set := u.view.sets[hash]
	return u.growReplicaSet(ctx, set, min(replicaCount+len(u.waiting), len(*u.replicas.Load()))-int(*set.Spec.Replicas))
}

// replica implements agent.Replica.
type replica struct {
	update  *update
	index   int
	rollout api.WorkloadRollout
}

func (r replica) GetValues() map[string]string {
	value := r.rollout.Values[api.WorkloadRolloutKey]
	if (*r.update.replicas.Load())[r.index].isUpdated {
		value = strconv.Quote(r.rollout.ID)
	}
	return map[string]string{api.WorkloadRolloutKey: value}
}

func (r replica) WriteValues(values map[string]string, isPermitted func() bool) error {
	value, isWritten := values[api.WorkloadRolloutKey]
	if !isWritten {
		return nil
	}
	return r.update.writeReplica(r.index, value == strconv.Quote(r.rollout.ID), isPermitted)
}

func (r replica) GetStatus() agent.ReplicaStatus {
	state, exists := (*r.update.replicas.Load())[r.index]
	state.IsStarting = state.IsStarting || !exists
	return state.ReplicaStatus
}
