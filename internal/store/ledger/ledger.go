// Package ledger is the replicated state machine that records rehearsals, verdicts, alarms,
// quarantines, snapshots, rollouts, halts, the hosts' desired config, approvals, the history,
// the policy and tokens.
//
// Every replica accepts commands and linearizable reads. A call blocks through elections and
// recovery until its context ends, and then returns an error that wraps ErrUnavailable; the
// command may still commit, so the caller retries it with the same request ID.
//
// Consensus lives in the replication subpackage, which treats commands as opaque bytes. To add a
// command, declare a Table and call defineCommand in a new file of this package.
package ledger

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/store/ledger/replication"
	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

// PeerPathPrefix is the URL prefix at which the server mounts Ledger.PeerHandler.
const PeerPathPrefix = replication.PathPrefix

var (
	// ErrUnavailable means that no majority answered in time. A command may still commit.
	ErrUnavailable = replication.ErrUnavailable
	// ErrAlreadyBootstrapped means that the data directory already contains a ledger.
	ErrAlreadyBootstrapped = storage.ErrExists
)

// ReplicaStatus is the state of one replica, including what a recovering replica waits for.
type ReplicaStatus = replication.Status

// Config configures one replica.
type Config struct {
	// DataDirectory is the server's data directory; the ledger uses its "ledger" subdirectory.
	DataDirectory string
	// Address is this replica's element of Peers.
	Address string
	// Peers lists the host:port of all replicas, in the same order on each of them.
	Peers []string
	// Client sends HTTPS requests to peers. Its Timeout must be zero: state transfers are long.
	Client *http.Client
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// ListServices returns the services of a stored snapshot. The migration of fleet-wide rollouts needs them.
	ListServices func(ctx context.Context, snapshotID string) ([]string, error)
}

// Ledger is one running replica. It is safe for concurrent use.
type Ledger struct {
	contact      leaderContact
	node         *replication.Node
	logger       *slog.Logger
	listServices func(ctx context.Context, snapshotID string) ([]string, error)
}

func getStorageOptions(dataDirectory string) storage.Options {
	return storage.Options{Directory: filepath.Join(dataDirectory, "ledger")}
}

// Bootstrap creates a new ledger whose only content is one operator token. Call it once for the
// data directory of each replica, with the same arguments. operatorSecret comes from NewTokenSecret.
func Bootstrap(dataDirectory, operatorName, operatorSecret string) error {
	if operatorSecret == "" {
		return errors.New("bootstrap ledger: operatorSecret is empty")
	}
	seed := sha256.Sum256([]byte("cluster:" + operatorSecret))
	input := createTokenInput{ID: "bootstrap", Name: operatorName, Role: RoleOperator, Hash: hashSecret(operatorSecret)}
	rules, err := computePolicyRules(nil)
	if err != nil {
		return err
	}
	return storage.Create(getStorageOptions(dataDirectory), storage.ClusterID(seed[:]), func(batch *storage.Batch) error {
		// The zero time keeps the initial state identical on all replicas.
		tx := newTransaction(batch, time.Time{})
		if _, err := applyUpgrade(tx, upgradeInput{PolicyRules: rules}); err != nil {
			return err
		}
		if _, err := applyUpgradeToVersion3(tx, version3Input{}); err != nil {
			return err
		}
		if _, err := applyUpgradeToVersion4(tx, struct{}{}); err != nil {
			return err
		}
		if _, err := applyUpgradeToVersion5(tx, struct{}{}); err != nil {
			return err
		}
		_, err := applyCreateToken(tx, input)
		return err
	})
}

// Open starts a replica and returns without waiting for its peers. A replica with an empty, old or
// corrupt data directory recovers from them before it votes or answers.
func Open(config Config) (*Ledger, error) {
	index := slices.Index(config.Peers, config.Address)
	if index < 0 {
		return nil, fmt.Errorf("open ledger: address %q is not in peers %q", config.Address, config.Peers)
	}
	if len(slices.Compact(slices.Sorted(slices.Values(config.Peers)))) != len(config.Peers) {
		return nil, fmt.Errorf("open ledger: peers %q contains a duplicate address", config.Peers)
	}
	node, err := replication.Start(replication.Config{
		Storage:          getStorageOptions(config.DataDirectory),
		Index:            index,
		Peers:            config.Peers,
		Client:           config.Client,
		Logger:           config.Logger,
		Apply:            applyEntry,
		SupportedVersion: supportedVersion,
	})
	if err != nil {
		return nil, fmt.Errorf("open ledger: %w", err)
	}
	node.SetPendingRecovery("a check of its snapshot chunks")
	l := &Ledger{node: node, logger: cmp.Or(config.Logger, slog.Default()), listServices: config.ListServices}
	go l.upgradeWhenSupported()
	return l, nil
}

// Close stops the replica.
func (l *Ledger) Close() error { return l.node.Close() }

// Done is closed when the replica stops, through Close or a storage failure. After a failure the
// process must exit with Err; the next start recovers from the peers.
func (l *Ledger) Done() <-chan struct{} { return l.node.Done() }

// Err returns why the replica stopped, or nil while it runs.
func (l *Ledger) Err() error { return l.node.Err() }

// ProbeDisk makes the replica write, so that it reports a stalled disk even without commands. It does not block.
func (l *Ledger) ProbeDisk() { l.node.ProbeDisk() }

// PeerHandler serves the other replicas under PeerPathPrefix. The caller authenticates them.
func (l *Ledger) PeerHandler() http.Handler { return l.node.Handler() }

// TransferLeadership makes the peer at address lead instead of this replica.
func (l *Ledger) TransferLeadership(ctx context.Context, address string) error {
	return l.node.TransferLeadership(ctx, address)
}

// GetStatus returns the state of this replica without blocking.
func (l *Ledger) GetStatus() ReplicaStatus { return l.node.GetStatus() }

// ListReplicas asks every replica for its state, in the order of Config.Peers. It takes at most one
// second and needs no majority.
func (l *Ledger) ListReplicas(ctx context.Context) []ReplicaStatus { return l.node.ListReplicas(ctx) }

// Subscribe returns a channel that receives a value after one of tables changes on this replica,
// and after its role or leader changes. Notifications coalesce. Subscribe before the first read.
func (l *Ledger) Subscribe(tables ...Table) (changed <-chan struct{}, unsubscribe func()) {
	return l.node.Subscribe(tables)
}

// Read calls read with a consistent view that includes every command acknowledged before the call.
// Concurrent reads share one round trip. What read saw is valid only if Read returns nil.
func (l *Ledger) Read(ctx context.Context, read func(*View) error) error {
	if err := l.node.WaitForReadIndex(ctx); err != nil {
		return err
	}
	return l.ReadLocal(read)
}

// ReadLocal is Read without the round trip. The view contains only committed commands, including
// all that this replica acknowledged, but may be stale. It fails while the replica is recovering.
func (l *Ledger) ReadLocal(read func(*View) error) error {
	return l.node.ReadLocal(func(reader *storage.Reader) error { return read(&View{reader: reader}) })
}

// ReadUnrecovered is ReadLocal that also works while the replica is recovering or its disk is full.
// The view may then lack any number of acknowledged commands.
func (l *Ledger) ReadUnrecovered(read func(*View) error) error {
	return l.node.ReadUnrecovered(func(reader *storage.Reader) error { return read(&View{reader: reader}) })
}
