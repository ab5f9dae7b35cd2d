package stages

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/wait"

	"github.com/kobaltline/twin/api"
)

const (
	// writeTimeout is how long the API server may take to store an edit after its admission.
	writeTimeout = 40 * time.Second
	// requestLifetime is how long a pod is held for a replica that has not repeated its write, as after a halt.
	requestLifetime = 5 * time.Second
)

// statusLost is the endStatus of a rollout that twin does not know, as after a restore from an earlier backup. No permit follows,
// so the pods stay as they are, and the Deployment gets its old template, from which any reviewed edit can start.
const statusLost api.RolloutStatus = "lost"

var errEnded = errors.New("the update has ended")

// update follows one record.
type update struct {
	*Manager
	ctx context.Context
	// endStatus is empty unless the rollout had ended at the last request.
	endStatus atomic.Value
	// replicas is replaced as a whole, so that the agent reads it without the mutex.
	replicas        atomic.Pointer[map[int]replicaState]
	millicoresByPod atomic.Pointer[map[string]int64]
	startCPUWatch   sync.Once

	// mutex guards the remaining fields, and orders all writes to the cluster.
	mutex  sync.Mutex
	record *record
	// view is nil unless the last reconciliation has succeeded, and the Deployment has the template of the update's direction.
	view *view
	// waiting holds the replicas whose last write found no held pod, with the time of that write.
	waiting map[int]time.Time
	// admittedAt is when this process first read the record with admissionCount.
	admittedAt     time.Time
	admissionCount int
	// isRequeued is false until this process has ended the backoff after the pods that the API server has refused without it.
	isRequeued bool
}

// view holds the objects of a Deployment, with the writes of this process since they were read.
type view struct {
	sets map[string]*appsv1.ReplicaSet
	// old and updated hold the pods without and with the new template.
	old, updated podGroup
	// ended holds the pods that have ended, by name.
	ended map[string]*corev1.Pod
}

// podGroup holds pods, oldest first.
type podGroup struct{ held, released []*corev1.Pod }

// runUpdate returns when the ConfigMap with name and uid is gone, or ctx has ended.
func (m *Manager) runUpdate(ctx context.Context, name string, uid types.UID) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	u := &update{Manager: m, ctx: ctx, admittedAt: time.Now(), waiting: map[int]time.Time{}}
	u.endStatus.Store(api.RolloutStatus(""))
	u.replicas.Store(&map[int]replicaState{})
	u.millicoresByPod.Store(&map[string]int64{})
	connection := &connection{update: u}
	defer connection.close()
	var watchRollout sync.Once
	wait.UntilWithContext(ctx, func(ctx context.Context) {
		current, indexes, err := u.reconcileRecord(name, uid)
		if err == nil {
			watchRollout.Do(func() { go u.watchRollout(current.ID) })
			if u.endStatus.Load() == statusLost { // The replicas' values would be drift, which refuses the next start.
				connection.stopAgent()
				return
			}
			err = connection.connectReplicas(current, indexes)
		}
		switch {
		case errors.Is(err, errEnded):
			cancel()
		case err != nil && !apierrors.IsConflict(err) && ctx.Err() == nil:
			slog.Warn("cannot continue an update", "record", name, "rollout", current.ID, "error", err)
		}
	}, pollInterval)
}

// watchRollout has its own goroutine, because pods must be replaced while twin does not answer.
func (u *update) watchRollout(id string) {
	wait.UntilWithContext(u.ctx, func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		rollout, err := u.gate.GetRollout(ctx, id, false)
		if api.HasCode(err, api.CodeNotFound) {
			rollout.Status = statusLost
		} else if err != nil || !rollout.Status.IsFinal() {
			rollout.Status = ""
		}
		u.endStatus.Store(rollout.Status)
	}, 2*pollInterval)
}

// reconcileRecord returns the update's rollout and the indexes of its replicas, or errEnded.
func (u *update) reconcileRecord(name string, uid types.UID) (rollout api.WorkloadRollout, indexes []int, err error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	ctx, cancel := context.WithTimeout(u.ctx, requestTimeout)
	defer cancel()
	u.view = nil
	r, err := u.records.readRecord(ctx, name)
	if r == nil || r.stored.UID != uid {
		return rollout, nil, cmp.Or(err, errEnded)
	}
	if r.AdmissionCount != u.admissionCount {
		u.admittedAt, u.admissionCount = time.Now(), r.AdmissionCount
	}
	if u.record = r; r.IsAbandoned {
		if err := cmp.Or(u.requeueOnce(ctx), u.gate.AbortWorkloadRollout(ctx, r.Rollout.ID, r.NewHash == "")); err != nil {
			return r.Rollout, nil, err
		}
		return r.Rollout, nil, u.endUpdate(ctx)
	}
	err = u.reconcileDeployment(ctx)
	return r.Rollout, r.listIndexes(), err
}

func (u *update) endUpdate(ctx context.Context) error {
	if err := u.records.deleteRecord(ctx, u.record); err != nil {
		return err
	}
	u.isRequeued = false
	if err := u.requeueOnce(ctx); err != nil {
		slog.Warn("cannot requeue the Deployment of an ended update", "namespace", u.record.Namespace, "name", u.record.Name, "error", err)
	}
	slog.Info("update ended", "namespace", u.record.Namespace, "name", u.record.Name, "rollout", u.record.Rollout.ID, "reversed", u.record.IsReversing)
	return errEnded
}

func (u *update) requeueOnce(ctx context.Context) error {
	if u.isRequeued {
		return nil
	}
	deployment, err := u.cluster.AppsV1().Deployments(u.record.Namespace).Get(ctx, u.record.Name, metav1.GetOptions{})
	if err == nil {
		err = u.requeueControllers(ctx, deployment)
	}
	if u.isRequeued = err == nil || apierrors.IsNotFound(err); u.isRequeued {
		return nil
	}
	return err
}

// abandonUpdate releases the pods of a Deployment that is gone, has a template that an exempt caller has written, or whose namespace is no longer staged.
func (u *update) abandonUpdate(ctx context.Context) error {
	slog.Warn("the Deployment lacks the template of its rollout, or its namespace lacks the label twin-gate=stage", "namespace", u.record.Namespace, "name", u.record.Name, "rollout", u.record.Rollout.ID)
	u.record.IsAbandoned, u.isRequeued = true, false
	return u.records.saveRecord(ctx, u.record)
}

func (u *update) reconcileDeployment(ctx context.Context) error {
	r := u.record
	if err := u.requeueOnce(ctx); err != nil {
		return err
	}
	deployment, err := u.cluster.AppsV1().Deployments(r.Namespace).Get(ctx, r.Name, metav1.GetOptions{})
	if apierrors.IsNotFound(err) || err == nil && deployment.UID != r.UID {
		return u.abandonUpdate(ctx)
	} else if err != nil || deployment.Status.ObservedGeneration < deployment.Generation {
		return err // The ReplicaSet of its template may not exist yet.
	}
	u.startCPUWatch.Do(func() { go u.watchCPU(r.Namespace, selectChildren(deployment).LabelSelector) })
	sets, err := u.listReplicaSets(ctx, deployment)
	if err != nil {
		return err
	}
	hash := findHash(sets, &deployment.Spec.Template)
	if r.NewHash == "" && computeDigest(deployment.Spec.Template) == r.TemplateDigest {
		if r.NewHash = hash; hash == "" {
			return nil
		}
	}
	switch {
	case r.NewHash == "" && hash == r.OldHash && time.Since(u.admittedAt) < writeTimeout:
		return nil
	case r.NewHash == "" || hash != r.NewHash && (hash != r.OldHash || !r.IsReversing):
		return u.abandonUpdate(ctx)
	}
	r.resize(int(*deployment.Spec.Replicas), func(index int) bool { return !u.waiting[index].IsZero() })
	endStatus := u.endStatus.Load().(api.RolloutStatus)
	hasNoReverseStage := endStatus == statusLost || endStatus != "" && len(r.Updated) == 0
	if hasNoReverseStage && endStatus != api.RolloutComplete {
		r.IsReversing, r.FreeHashes = true, nil
	}
	if r.IsReversing && hash == r.OldHash {
		err := u.restoreOwnership(ctx, deployment)
		if err != nil && !apierrors.IsConflict(err) { // No reverse stage waits for it.
			slog.Warn("cannot restore the managers of a pod template", "namespace", r.Namespace, "name", r.Name, "error", err)
		}
		r.IsReverted = hasNoReverseStage && !apierrors.IsConflict(err)
	}
	if err := u.records.saveRecord(ctx, r); err != nil {
		return err
	}
	if r.IsReversing && hash == r.NewHash {
		if sets[r.OldHash] == nil {
			return errors.New("the old ReplicaSet has been deleted, so its template cannot be restored")
		}
		return u.restoreTemplate(ctx, deployment, sets[r.OldHash])
	}
	// This follows restoreTemplate, because Kubernetes would otherwise complete the update to a failed template.
	namespace, err := u.cluster.CoreV1().Namespaces().Get(ctx, r.Namespace, metav1.GetOptions{})
	if err != nil {
		return err
	}
	if namespace.Labels["twin-gate"] != "stage" { // The chart's mutating webhooks and admission policy select this label.
		return u.abandonUpdate(ctx)
	}
	return u.reconcilePods(ctx, deployment, sets, endStatus)
}

// reconcilePods gives each replica a running pod of its template. That needs no permit, because it changes no replica's template.
func (u *update) reconcilePods(ctx context.Context, deployment *appsv1.Deployment, sets map[string]*appsv1.ReplicaSet, endStatus api.RolloutStatus) error {
	pods, err := u.listPods(ctx, deployment)
	if err != nil {
		return err
	}
	r, current := u.record, &view{sets: sets, ended: map[string]*corev1.Pod{}}
	for _, pod := range pods {
		switch group := current.selectGroup(getHash(pod) == r.NewHash); {
		case hasEnded(pod):
			current.ended[pod.Name] = pod
		case isHeld(pod):
			group.held = append(group.held, pod)
		default:
			group.released = append(group.released, pod)
		}
	}
	newSet := sets[r.NewHash]
	isRestored := r.IsReverted && len(current.updated.held)+len(current.updated.released) == 0 && (newSet == nil || *newSet.Spec.Replicas == 0)
	// The pods of an aborted or reverted rollout can still get reverse stages, even if all of them are updated.
	if isComplete := endStatus == api.RolloutComplete && !r.IsReversing && len(r.Others) == 0; isComplete || isRestored {
		return u.endUpdate(ctx)
	}
	for group, replicaCount := range map[*podGroup]int{&current.old: len(r.Others), &current.updated: len(r.Updated)} {
		for len(group.released) < replicaCount && len(group.held) > 0 {
			if err := u.releaseOldest(ctx, group); err != nil {
				return err
			}
		}
	}
	u.view = current
	if err := u.publishReplicas(ctx); err != nil {
		return err
	}
	return u.resizeReplicaSets(ctx)
}

func (v *view) selectGroup(isUpdated bool) *podGroup {
	if isUpdated {
		return &v.updated
	}
	return &v.old
}

func (u *update) releaseOldest(ctx context.Context, group *podGroup) error {
	pod := group.held[0]
	if err := u.releasePod(ctx, pod); err != nil {
		u.view = nil // The pod may have been released.
		return err
	}
	group.held, group.released = slices.Delete(group.held, 0, 1), append(group.released, pod)
	slog.Info("pod released", "namespace", pod.Namespace, "pod", pod.Name, "rollout", u.record.Rollout.ID)
	return nil
}
