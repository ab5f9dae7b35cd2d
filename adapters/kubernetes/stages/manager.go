package stages

import (
	"context"
	"crypto/rand"
	"log/slog"
	"sync"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/wait"
	corev1informers "k8s.io/client-go/informers/core/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/cache"
	"k8s.io/client-go/tools/leaderelection"
	"k8s.io/client-go/tools/leaderelection/resourcelock"

	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

const (
	pollInterval   = 500 * time.Millisecond
	requestTimeout = 10 * time.Second
	leaseName      = "twin-stages"
	// leaseDuration lets another process connect the replicas before a rollout decides without them.
	leaseDuration = rollout.ReconnectTimeout - 3*time.Second
)

// Config configures a Manager.
type Config struct {
	// Namespace has the records of the updates, and the lease.
	Namespace string
	Relays    []string
	Identity  *pki.Identity
}

// Manager admits updates in every process, and runs them in the one that holds the lease.
type Manager struct {
	config  Config
	cluster kubernetes.Interface
	gate    *client.Client
	records recordStore
}

// NewManager returns a manager that runs no update until Run is called.
func NewManager(config Config, cluster kubernetes.Interface, gate *client.Client) *Manager {
	return &Manager{config, cluster, gate, recordStore{cluster.CoreV1().ConfigMaps(config.Namespace)}}
}

// Run returns once ctx has ended, and the updates of this process have stopped.
func (m *Manager) Run(ctx context.Context) {
	lock := &resourcelock.LeaseLock{
		LeaseMeta: metav1.ObjectMeta{Namespace: m.config.Namespace, Name: leaseName}, Client: m.cluster.CoordinationV1(),
		LockConfig: resourcelock.ResourceLockConfig{Identity: rand.Text()},
	}
	var term sync.Mutex
	for ctx.Err() == nil {
		leaderelection.RunOrDie(ctx, leaderelection.LeaderElectionConfig{
			Lock: lock, LeaseDuration: leaseDuration, RenewDeadline: leaseDuration - 2*time.Second, RetryPeriod: time.Second,
			Callbacks: leaderelection.LeaderCallbacks{OnStoppedLeading: func() {}, OnStartedLeading: func(ctx context.Context) {
				term.Lock()
				defer term.Unlock()
				m.runUpdates(ctx)
			}},
		})
	}
	term.Lock()
	defer term.Unlock()
}

// runUpdates runs one update for each record until ctx ends.
func (m *Manager) runUpdates(ctx context.Context) {
	var updates sync.WaitGroup
	defer updates.Wait()
	var isRunning sync.Map
	heldPods := corev1informers.NewFilteredPodInformer(m.cluster, metav1.NamespaceAll, 0, cache.Indexers{}, func(options *metav1.ListOptions) {
		options.LabelSelector = gateName
	})
	go heldPods.RunWithContext(ctx)
	wait.UntilWithContext(ctx, func(ctx context.Context) {
		requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		held := heldPods.GetStore().List() // The record of each precedes it, and so the following list.
		list, err := m.records.configMaps.List(requestContext, metav1.ListOptions{LabelSelector: holdsLabel})
		if err != nil {
			slog.Warn("cannot list the updates", "error", err)
			return
		}
		holdsPods := map[string]bool{}
		for _, object := range list.Items {
			holdsPods[object.Name] = object.Labels[holdsLabel] == "true"
			if _, isKnown := isRunning.LoadOrStore(object.UID, true); !isKnown {
				updates.Go(func() {
					defer isRunning.Delete(object.UID)
					m.runUpdate(ctx, object.Name, object.UID)
				})
			}
		}
		for _, item := range held {
			if pod := item.(*corev1.Pod); !holdsPods[formatRecordName(pod.Namespace, getDeploymentName(pod))] && pod.DeletionTimestamp == nil {
				if err := m.releasePod(requestContext, pod); err != nil {
					slog.Warn("cannot release a pod of an ended update", "namespace", pod.Namespace, "pod", pod.Name, "error", err)
				}
			}
		}
	}, pollInterval)
}
