package stages

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/push/agent"
)

// replicaState is what the agent sees of a replica.
type replicaState struct {
	agent.ReplicaStatus
	isUpdated bool
	history   podHistory
}

// publishReplicas assigns the released pods to the replicas of their template, and saves the record. A replica keeps its pod for as long as that exists.
func (u *update) publishReplicas(ctx context.Context) error {
	r, previous, next := u.record, *u.replicas.Load(), map[int]replicaState{}
	histories := map[bool]map[int]podHistory{false: {}, true: r.Pods}
	for index, state := range previous {
		if !state.isUpdated {
			histories[false][index] = state.history
		}
	}
	for index, history := range r.Pods {
		r.Pods[index] = history.clearSharedRestart(histories[false])
	}
	r.Pods = map[int]podHistory{}
	for isUpdated, indexes := range map[bool][]int{false: r.Others, true: r.Updated} {
		released, unassigned, assigned := u.view.selectGroup(isUpdated).released, map[string]*corev1.Pod{}, map[int]*corev1.Pod{}
		for _, pod := range released {
			unassigned[pod.Name] = pod
		}
		for _, index := range indexes {
			name := histories[isUpdated][index].Name
			assigned[index] = unassigned[name]
			delete(unassigned, name)
		}
		spares := slices.DeleteFunc(slices.Clone(released), func(pod *corev1.Pod) bool { return unassigned[pod.Name] == nil })
		for _, index := range indexes {
			if assigned[index] == nil && len(spares) > 0 {
				assigned[index], spares = spares[0], spares[1:]
			}
			state, history := replicaState{isUpdated: isUpdated}, histories[isUpdated][index]
			if state.history, state.ReplicaStatus = history.assignPod(assigned[index], u.view.ended[history.Name], isUpdated); isUpdated {
				r.Pods[index] = state.history
			}
			if state.history.Failure != history.Failure {
				slog.Warn("a replica has failed", "rollout", r.Rollout.ID, "cause", state.history.Failure)
			}
			state.StartError = cmp.Or(state.StartError, describeCreationError(u.view.sets[u.getAwaitedHash(index, state)]))
			next[index] = state
		}
	}
	u.addCPU(next)
	if err := u.records.saveRecord(ctx, r); err != nil {
		u.view = nil
		return err
	}
	u.replicas.Store(&next)
	return nil
}

// getAwaitedHash returns that of the ReplicaSet from which a replica needs a pod, or "".
func (u *update) getAwaitedHash(index int, state replicaState) string {
	isWaiting := !u.waiting[index].IsZero()
	switch {
	case state.Name != "" && !isWaiting:
		return ""
	case state.isUpdated != isWaiting:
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
	r := u.record
	source, destination := &r.Others, &r.Updated
	if !isUpdated {
		source, destination = destination, source
	}
	switch {
	case u.view != nil && slices.Contains(*destination, index):
		return nil
	case u.view == nil || !slices.Contains(*source, index) || isUpdated && r.IsReversing || !isPermitted():
		return agent.ErrWriteDeferred
	case !isUpdated && !r.IsReversing:
		r.IsReversing, r.FreeHashes, u.view = true, nil, nil // The next reconciliation restores the template.
		return deferWrite(u.records.saveRecord(ctx, r))
	}
	if group := u.view.selectGroup(isUpdated); len(group.released) <= len(*destination) {
		if len(group.held) == 0 {
			u.waiting[index] = time.Now()
			return deferWrite(u.resizeReplicaSets(ctx))
		}
		if err := u.releaseOldest(ctx, group); err != nil {
			return deferWrite(err)
		}
	}
	*source, *destination = slices.DeleteFunc(*source, func(other int) bool { return other == index }), append(*destination, index)
	delete(u.waiting, index)
	if err := u.publishReplicas(ctx); err != nil {
		return deferWrite(err)
	}
	return nil
}

// deferWrite logs err, which may be nil. A failed request leaves the replica as it was, and the next one may succeed.
func deferWrite(err error) error {
	if err != nil && !apierrors.IsConflict(err) {
		slog.Warn("cannot write a replica", "error", err)
	}
	return agent.ErrWriteDeferred
}

// replica implements agent.Replica.
type replica struct {
	update  *update
	index   int
	rollout api.WorkloadRollout
	// wasUpdated outlasts a scale-down until the agent stops, which would otherwise report the old value as drift.
	wasUpdated atomic.Bool
}

func (r *replica) GetValues() map[string]string {
	if state, exists := (*r.update.replicas.Load())[r.index]; exists {
		r.wasUpdated.Store(state.isUpdated)
	}
	value := r.rollout.Values[api.WorkloadRolloutKey]
	if r.wasUpdated.Load() {
		value = strconv.Quote(r.rollout.ID)
	}
	return map[string]string{api.WorkloadRolloutKey: value}
}

func (r *replica) WriteValues(values map[string]string, isPermitted func() bool) error {
	value, isWritten := values[api.WorkloadRolloutKey]
	if !isWritten {
		return nil
	}
	isUpdated := value == strconv.Quote(r.rollout.ID)
	err := r.update.writeReplica(r.index, isUpdated, isPermitted)
	if err == nil {
		r.wasUpdated.Store(isUpdated)
	}
	return err
}

func (r *replica) GetStatus() agent.ReplicaStatus {
	state, exists := (*r.update.replicas.Load())[r.index]
	state.IsStarting = state.IsStarting || !exists
	return state.ReplicaStatus
}
