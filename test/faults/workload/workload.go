// Package workload runs concurrent clients against a cluster and records every request and reply.
// It needs only a client configuration, so the faults may come from anywhere.
package workload

import (
	"context"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/faults/history"
)

// Options configures a workload. The cluster must be new, and have no other client that writes.
type Options struct {
	// ClientConfigPath names a client.yaml with an operator token.
	ClientConfigPath string
	// Executable is the twin binary, for the clients that use the CLI.
	Executable string
	Seed       uint64
	// HasAgents adds rollouts. Stand-in agents must run the hosts of GetFleetOptions.
	HasAgents bool
	// WaitsForCatchUp delays half of the rollouts until no host is behind, because they could overwrite the values
	// of a host that never catches up. Those rollouts get no intervention, so that there is something to catch up with.
	WaitsForCatchUp bool
	// SendsLateRequests reverts every second completed rollout, and repeats each acknowledged intervention under later halts.
	SendsLateRequests bool
	// HasLiveProcesses gives every recording process controllers, so that rollouts also use a process pusher.
	HasLiveProcesses bool
	// HasAgeingLoad adds many keys to the rollouts, and clients that poll those.
	HasAgeingLoad bool
	// Profile is that of the rehearsed fleets.
	Profile generator.Profile
	// LargeHostCount, if positive, is the size of a further fleet with rehearsals of its own, most of them partitioned.
	LargeHostCount int
	// ProgressTimeout bounds the setup, the clients' last operations, and each final read.
	ProgressTimeout time.Duration
}

// Workload is a set of running clients.
type Workload struct {
	options    Options
	config     client.Config
	httpClient *http.Client
	recorder   *history.Recorder
	// sequence makes names and values unique.
	sequence atomic.Int64

	isStopping   atomic.Bool
	abortClients context.CancelFunc
	clients      sync.WaitGroup

	// latestSnapshot is the last acknowledged snapshot of the rehearsed fleet.
	latestSnapshot atomic.Pointer[snapshot.Snapshot]
	// processSnapshot has process controllers. It is stored before the clients start.
	processSnapshot *snapshot.Snapshot
	// mediumSnapshot and largeSnapshot are also stored before the clients start. largeSnapshot may be nil.
	mediumSnapshot, largeSnapshot *snapshot.Snapshot
	// storedSnapshots maps the ID of each acknowledged, undeleted snapshot to its chunk digests.
	storedSnapshots sync.Map
}

// operation is one iteration of a client.
type operation func(*session, context.Context) error

// Start stores a policy and a snapshot, and starts the clients. The caller must call Finish.
func Start(ctx context.Context, options Options, recorder *history.Recorder) (*Workload, error) {
	config, err := client.LoadConfig(options.ClientConfigPath)
	if err != nil {
		return nil, err
	}
	tlsConfig, err := pki.NewTokenClientTLS([]byte(config.CACertificate))
	if err != nil {
		return nil, err
	}
	if options.Executable, err = filepath.Abs(options.Executable); err != nil {
		return nil, err
	}
	w := &Workload{options: options, config: config, recorder: recorder, httpClient: &http.Client{Transport: client.NewTransport(tlsConfig)}}
	operations, err := w.prepareClients(ctx)
	if err != nil {
		return nil, fmt.Errorf("prepare the workload: %w", err)
	}
	ctx, w.abortClients = context.WithCancel(ctx)
	for s, run := range operations {
		w.clients.Go(func() {
			for !w.isStopping.Load() && ctx.Err() == nil {
				if err := run(s, ctx); err != nil {
					s.reportError(ctx, err)
					s.sleepUpTo(ctx, time.Second)
				}
			}
		})
	}
	return w, nil
}

func (w *Workload) prepareClients(ctx context.Context) (map[*session]operation, error) {
	ctx, cancel := context.WithTimeout(ctx, w.options.ProgressTimeout)
	defer cancel()
	setup := w.newSession("setup")
	for _, run := range []operation{
		(*session).requireNewCluster, (*session).updatePolicy, (*session).uploadProcessSnapshot,
		(*session).uploadMediumSnapshot, (*session).uploadLargeSnapshot, (*session).uploadRecording,
	} {
		if err := run(setup, ctx); err != nil {
			return nil, err
		}
	}
	operations := map[*session]operation{}
	for _, group := range w.listClientGroups() {
		for index := range group.count {
			s := w.newSession(fmt.Sprintf("%s-%d", group.name, index))
			s.index = index
			// Each client is its own submitter, because admission is per submitter.
			token, err := call[api.Token](ctx, s, http.MethodPost, "/v1/tokens", api.TokenRequest{Name: s.name, Role: api.RoleOperator})
			if err != nil {
				return nil, err
			}
			s.token, operations[s] = token.Token, group.run
		}
	}
	return operations, nil
}

type clientGroup struct {
	name  string
	count int
	run   operation
}

func (w *Workload) listClientGroups() []clientGroup {
	groups := []clientGroup{
		{"policy", 2, (*session).updatePolicy},
		{"tokens", 3, (*session).rotateToken},
		{"reader", len(w.config.Servers), (*session).readOwnServer},
		{"recording", 1, (*session).uploadRecording},
		{"snapshots", 1, (*session).rotateSnapshot},
		{"differential", 1, (*session).rehearseDifferential},
		{"partitioned", 1, (*session).rehearsePartitioned},
		{"checkpointed", 2, (*session).rehearseCheckpointed},
		{"processes", 2, (*session).rehearseWithProcessControllers},
		{"delegated", 1, (*session).rehearseWithDelegatedRuns},
		{"interrupted", 1, (*session).rehearseInterrupted},
		{"overload", 1, (*session).overloadQueue},
		{"cli", 1, (*session).rehearseWithCLI},
	}
	if w.options.LargeHostCount > 0 {
		groups = append(groups, clientGroup{"large", 2, (*session).rehearseOnLargeFleet})
	}
	if w.options.HasAgents {
		groups = append(groups, clientGroup{"rollout", len(rolloutServices), (*session).pushChange},
			clientGroup{"halt", 1, (*session).haltFleetOccasionally}, clientGroup{"gate", 1, (*session).probeGate})
	}
	if w.options.HasAgeingLoad {
		groups = append(groups, clientGroup{"poller", pollerCount, (*session).pollRollouts})
	}
	return groups
}

func (w *Workload) newSession(name string) *session {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return &session{Workload: w, name: name, token: w.config.Token, random: rand.New(rand.NewPCG(w.options.Seed, hash.Sum64()))}
}

// newProbeSession returns a session for one operation that the injector requests.
func (w *Workload) newProbeSession() *session {
	return w.newSession(fmt.Sprint("probe-", w.sequence.Add(1)))
}

// reportError records a timeout as a lack of progress, and any other error as an unexpected reply.
func (s *session) reportError(ctx context.Context, err error) {
	check := history.CheckReply
	if ctx.Err() != nil {
		check = history.CheckProgress
	}
	s.recorder.AppendViolation(check, "client %s: %v", s.name, err)
}

// Finish lets each client complete its operation, and then reads back all stored data. Call it
// once the faults are healed.
func (w *Workload) Finish(ctx context.Context) {
	defer w.httpClient.CloseIdleConnections()
	defer w.abortClients()
	w.isStopping.Store(true)
	defer time.AfterFunc(w.options.ProgressTimeout, w.abortClients).Stop()
	w.clients.Wait()

	s := w.newSession("final")
	for _, read := range []operation{(*session).readAllRollouts, (*session).readAllRehearsals, (*session).readAllServers} {
		ctx, cancel := context.WithCancel(ctx)
		s.watchdog = time.AfterFunc(w.options.ProgressTimeout, cancel)
		if err := read(s, ctx); err != nil {
			s.reportError(ctx, err)
		}
		s.watchdog.Stop()
		cancel()
	}
}

// resetWatchdog gives each final read its own timeout, because their number grows with the run.
func (s *session) resetWatchdog() { s.watchdog.Reset(s.options.ProgressTimeout) }
