package rollout

import (
	"fmt"
	"slices"
	"sync"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// maxHeldBytes bounds the keys and values in one request, and so a host's record in the ledger.
const maxHeldBytes = 1 << 20

// ValidateRequest checks the identifiers and the size of a request that comes from an agent.
func ValidateRequest(request *twinv1.PermitRequest) error {
	for _, halt := range request.GetHalts() {
		if err := ValidateHalt(halt); err != nil {
			return err
		}
	}
	byteCount := len(request.GetInstance()) + len(request.GetError()) + countHeldBytes(request.GetHeld())
	if byteCount > maxHeldBytes {
		return fmt.Errorf("the reported values have %d bytes; the limit is %d", byteCount, maxHeldBytes)
	}
	return nil
}

// countHeldBytes counts a restored original once, so that the result after a revert is no larger than before its rollout.
func countHeldBytes(values map[string]*twinv1.HeldValue) (byteCount int) {
	for key, held := range values {
		if byteCount += len(key) + len(held.GetValue()); held.GetOriginal() != held.GetValue() {
			byteCount += len(held.GetOriginal())
		}
	}
	return byteCount
}

// View is the part of the ledger's state that permits depend on.
type View interface {
	GetRollout(id string) (Rollout, bool)
	ListOpenRollouts() []Rollout
	// ListReplacedSettings returns the committed settings of a service that a rollout's completion replaced.
	ListReplacedSettings(rolloutID, service string) []Setting
	// ListRolloutSettings returns the settings that a rollout gives to a service.
	ListRolloutSettings(rolloutID, service string) []Setting
	// IsRestored is true if the ledger descends from a backup.
	IsRestored() bool
	// CountRestoreHalts returns a number that rises with each restore, and is 0 before the first.
	CountRestoreHalts() int
	// ListRevertsAfterRestore returns the IDs of the recent rollouts that started before a restored backup, and were reverted after it.
	ListRevertsAfterRestore() []string
	// ListMigratedReverts returns the IDs of the reverted rollouts that started in ledger version 1, oldest first.
	ListMigratedReverts() []string
	ListStageHosts(rolloutID string, index int) []string
	GetRolloutHost(rolloutID, host string) (HostRecord, bool)
	// HasCurrentConfig is false until a ledger of an older release is migrated.
	HasCurrentConfig() bool
	// HasVersion3 is false while a replica may not know the fields that ledger version 3 added.
	HasVersion3() bool
	GetServiceConfig(service string) ServiceConfig
	CommittedRevision() uint64
	GetHostConfig(host string) (HostConfig, bool)
	GetHalt(id string) (HaltRecord, bool)
	// ListHalts returns the halts that are not cleared.
	ListHalts() []HaltRecord
}

// Grant is the result of one batch of permit requests.
type Grant struct {
	// Response may be sent only once Updates are committed, because they hold the values that its permits overwrite.
	Response *twinv1.GrantPermitsResponse
	Updates  []HostUpdate
	// UnknownHalts are held by the relay or a host and are not in the ledger.
	UnknownHalts []*twinv1.Halt

	requests []*twinv1.PermitRequest
}

// VoidReplies makes the hosts whose updates the ledger refused ignore their replies, so that they ask again.
func (g *Grant) VoidReplies(hosts []string) {
	for index, request := range g.requests {
		if slices.Contains(hosts, request.GetHost()) {
			g.Response.Replies[index] = &twinv1.PermitReply{}
		}
	}
}

// grantBuilder caches the records that the requests of one batch share.
type grantBuilder struct {
	Grant
	view      *cachedView
	recording *Recording
	// sharedHalts are those of the ledger, the server and the relay.
	sharedHalts []*twinv1.Halt
	halts       map[string]*HaltRecord
	rollouts    map[string]*Rollout
	resolvers   map[string]*HostResolver
	// listCatchUps returns the rollouts that are catching up.
	listCatchUps func() []*Rollout
	// These cache the methods of view.
	listRevertsAfterRestore, listMigratedReverts func() []string
}

func newGrantBuilder(view View, recording *Recording, halts []*twinv1.Halt) *grantBuilder {
	b := &grantBuilder{
		view: newCachedView(view), recording: recording, sharedHalts: halts,
		halts: map[string]*HaltRecord{}, rollouts: map[string]*Rollout{}, resolvers: map[string]*HostResolver{},
	}
	for _, record := range view.ListHalts() {
		b.sharedHalts = append(b.sharedHalts, record.GetHalt())
	}
	b.listCatchUps = sync.OnceValue(func() (rollouts []*Rollout) {
		for _, r := range view.ListOpenRollouts() {
			if r.IsCatchingUp {
				rollouts = append(rollouts, b.getRollout(r.ID))
			}
		}
		return rollouts
	})
	b.listRevertsAfterRestore, b.listMigratedReverts = sync.OnceValue(view.ListRevertsAfterRestore), sync.OnceValue(view.ListMigratedReverts)
	return b
}

// GrantPermits answers a batch. view must come from a linearizable read that began after the
// batch arrived. serverHalts are the halts that the answering server holds.
func GrantPermits(view View, recording *Recording, serverHalts []*twinv1.Halt, batch *twinv1.GrantPermitsRequest) Grant {
	b := newGrantBuilder(view, recording, slices.Concat(serverHalts, batch.GetHalts()))
	b.requests = batch.GetRequests()
	b.Response = &twinv1.GrantPermitsResponse{ClearedHalts: b.listCleared(batch.GetHalts())}
	hasCurrentConfig := view.HasCurrentConfig()
	for _, request := range b.requests {
		reply := &twinv1.PermitReply{RequestId: request.GetId(), Generation: request.GetGeneration()}
		reply.ClearedHalts = b.listCleared(request.GetHalts())
		for _, halt := range request.GetHalts() {
			for _, id := range b.getHalt(halt).RevertedRollouts {
				reply.OverriddenHalts = append(reply.OverriddenHalts, &twinv1.Halt{Id: halt.GetId(), Rollout: id})
			}
		}
		// An agent of an older release has no instance. It obeys halts, and gets no permit.
		if hasCurrentConfig && request.GetInstance() != "" {
			b.reconcileHost(request, reply, false)
		}
		b.Response.Replies = append(b.Response.Replies, reply)
	}
	return b.Grant
}

// getHalt returns the ledger's record of halt, or an uncleared one if the ledger has none.
func (b *grantBuilder) getHalt(halt *twinv1.Halt) *HaltRecord {
	if b.halts[halt.GetId()] == nil {
		record, found := b.view.GetHalt(halt.GetId())
		if !found {
			record = HaltRecord{ID: halt.GetId(), Rollout: halt.GetRollout()}
			b.UnknownHalts = append(b.UnknownHalts, halt)
		}
		b.halts[halt.GetId()] = &record
	}
	return b.halts[halt.GetId()]
}

// getRollout returns an aborted placeholder for an empty or unknown ID.
func (b *grantBuilder) getRollout(id string) *Rollout {
	if b.rollouts[id] == nil {
		r, found := b.view.GetRollout(id)
		if !found {
			r.Outcome = OutcomeAborted
		}
		b.rollouts[id] = &r
	}
	return b.rollouts[id]
}

func (b *grantBuilder) getResolver(service string) *HostResolver {
	// The empty service name is that of a spare in a request, and that of the platform in the ledger.
	if service == "" {
		return &HostResolver{}
	}
	if b.resolvers[service] == nil {
		b.resolvers[service] = NewHostResolver(b.recording, service, b.view.GetServiceConfig(service))
	}
	return b.resolvers[service]
}

func (b *grantBuilder) listCleared(halts []*twinv1.Halt) (ids []string) {
	for _, halt := range halts {
		if b.getHalt(halt).IsCleared {
			ids = append(ids, halt.GetId())
		}
	}
	return ids
}

// describeStage returns r's current stage for a permit, or nil if a halt that anyone on the path holds stops r.
func (b *grantBuilder) describeStage(r *Rollout, request *twinv1.PermitRequest) *twinv1.PermitStage {
	stage := &twinv1.PermitStage{
		Rollout: r.ID, Stage: uint32(max(0, r.CountStages()-1)), Reverse: r.IsReversing, CatchUp: r.HasEnded(),
	}
	for _, halt := range slices.Concat(b.sharedHalts, request.GetHalts()) {
		if !CoversRollout(halt, r.ID) {
			continue
		}
		if b.getHalt(halt).StopsRollout(r) {
			return nil
		}
		stage.ClearedHalts = append(stage.ClearedHalts, halt.GetId())
	}
	return stage
}
