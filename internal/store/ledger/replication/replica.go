package replication

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

// environment is a replica's interface to the network and to clients. No method may block or call
// back into the replica.
type environment interface {
	// sendMessage sends an encoded message without a delivery guarantee.
	sendMessage(to int, data []byte)
	// startTransfer stages the donor's state; the environment later calls replica.finishTransfer.
	startTransfer(donor int)
	completeProposal(sequence uint64, result []byte)
	// completeReads releases the reads whose sequence numbers are at most sequence.
	completeReads(sequence uint64)
}

// replica is the protocol of one replica as a step function. It has no goroutines, clock or
// unseeded randomness, so a test can drive it through any schedule. After any input, the driver
// calls advance until that returns false. After an error the replica is unusable.
type replica struct {
	index       int
	peers       []string
	store       *storage.Store
	apply       ApplyFunc
	environment environment
	random      *rand.Rand
	logger      *slog.Logger
	// maxBatchBytes bounds the entries of one message, unless it has only one entry.
	maxBatchBytes uint64

	// Exactly one of barrier and raft is set.
	barrier *recoveryBarrier
	raft    *raft.RawNode

	tickCount         uint64
	logPinEndTick     uint64
	fetchTimeoutTicks uint64
	election          electionTimer
	backoff           electionBackoff
	requests          requests
	// transferDonor is the peer of the state transfer in progress, or noPeer.
	transferDonor int
	// foreignPeers marks the peers whose last message had another cluster ID.
	foreignPeers []bool
	// changedTables accumulates the written tables until the driver resets it.
	changedTables storage.TableSet
	stateHashes   hashHistory
}

const noPeer = -1

// newReplica starts a replica in the recovering state.
func newReplica(config Config, store *storage.Store, environment environment, random *rand.Rand) (*replica, error) {
	bootIDs := slices.Clone(store.Metadata().BootIDs)
	// A store that never passed the barrier counts as empty, whichever peers an earlier start named.
	if len(bootIDs) == 0 || len(bootIDs) != len(config.Peers) && !store.Metadata().Initialized {
		bootIDs = make([]storage.BootID, len(config.Peers))
	}
	if len(bootIDs) != len(config.Peers) {
		return nil, fmt.Errorf("the ledger has %d replicas, but %d peers are configured: to change the count, restore a backup",
			len(bootIDs), len(config.Peers))
	}
	r := &replica{
		index: config.Index, peers: config.Peers, apply: config.Apply, logger: config.Logger,
		store: store, environment: environment, random: random,
		requests:          requests{processID: random.Uint64(), proposals: map[uint64]*proposal{}},
		transferDonor:     noPeer,
		fetchTimeoutTicks: minFetchTimeoutTicks,
		maxBatchBytes:     defaultBatchBytes,
		foreignPeers:      make([]bool, len(config.Peers)),
	}
	return r, r.enterBarrier(bootIDs)
}

// getFaultTolerance returns f for 2f+1 replicas.
func (r *replica) getFaultTolerance() int { return len(r.peers) / 2 }

func (r *replica) send(to int, kind messageKind, payload *raftpb.Message) error {
	metadata := r.store.Metadata()
	data, err := encodeMessage(message{bootIDs: metadata.BootIDs, payload: payload, header: header{
		Version: wireVersion, Kind: kind, From: uint8(r.index), To: uint8(to), ReplicaCount: uint8(len(r.peers)),
		PastBarrier: r.barrier == nil, Initialized: metadata.Initialized, ClusterID: metadata.ClusterID,
		Term: metadata.Term, Last: r.store.Last(), AppliedIndex: r.store.Applied().Index,
	}})
	if err == nil {
		r.environment.sendMessage(to, data)
	}
	return err
}

// tick advances the replica's timers by tickInterval.
func (r *replica) tick() error {
	r.tickCount++
	if r.barrier != nil {
		return r.tickBarrier()
	}
	r.requests.requeueExpired(r.tickCount)
	return r.tickRaft()
}

// step handles a message whose To and ReplicaCount match this replica.
func (r *replica) step(m message) error {
	from := int(m.From)
	r.foreignPeers[from] = r.store.Metadata().ClusterID.ConflictsWith(m.ClusterID)
	if r.foreignPeers[from] {
		if m.Kind == kindProbe { // The answer lets the sender report the conflict.
			return r.send(from, kindBootIDs, nil)
		}
		return nil
	}
	if err := r.mergeBootIDs(m.bootIDs); err != nil {
		return err
	}
	if m.Kind == kindProbe {
		return r.send(from, kindProbeReply, nil)
	}
	if !slices.Equal(m.bootIDs, r.store.Metadata().BootIDs) {
		return r.send(from, kindBootIDs, nil)
	}
	switch {
	case m.Kind == kindFetch:
		return r.answerFetch(m)
	case r.barrier != nil:
		return r.stepBarrier(m)
	case m.Kind == kindRaft:
		r.stepRaft(m)
	}
	return nil
}

// mergeBootIDs stores the greater boot ID of each replica. A new ID means that a replica restarted
// and may have lost writes, so its votes and acknowledgements, and all probe replies, are void.
func (r *replica) mergeBootIDs(received []storage.BootID) error {
	known := r.store.Metadata().BootIDs
	merged := slices.Clone(known)
	for i, id := range received {
		if id.Counter > known[i].Counter || (id.Counter == known[i].Counter && id.Nonce > known[i].Nonce) {
			merged[i] = id
		}
	}
	if slices.Equal(merged, known) {
		return nil
	}
	if merged[r.index] != known[r.index] {
		// The disk had lost the ID of an earlier start, so the current ID would not supersede it.
		return r.enterBarrier(merged)
	}
	// Messages that Raft has already produced rely on the void acknowledgements, so they get the old IDs.
	for r.raft != nil && r.raft.HasReady() {
		if err := r.processReady(r.raft.Ready()); err != nil {
			return err
		}
	}
	metadata := r.store.Metadata()
	metadata.BootIDs = merged
	if err := r.store.Save(metadata, nil); err != nil {
		return err
	}
	if r.barrier != nil {
		return r.resetBarrier()
	}
	for peer := range merged {
		if merged[peer] == known[peer] {
			continue
		}
		if err := r.forgetPeer(peer); err != nil {
			return err
		}
	}
	return nil
}

func (r *replica) startTransfer(donor int) {
	if r.transferDonor == noPeer {
		r.transferDonor = donor
		r.environment.startTransfer(donor)
	}
}

// finishTransfer installs the result of environment.startTransfer; staged is nil after a failure.
// A transferred state is committed, so installing it is safe at any time and from any donor.
func (r *replica) finishTransfer(staged *storage.StagedState) error {
	r.transferDonor = noPeer
	if staged == nil {
		return nil
	}
	if err := r.store.InstallState(staged); err != nil {
		return fmt.Errorf("install transferred state: %w", err)
	}
	for table := range r.changedTables {
		r.changedTables[table] = true
	}
	if r.barrier != nil {
		return r.resetBarrier()
	}
	return r.restartRaft()
}
