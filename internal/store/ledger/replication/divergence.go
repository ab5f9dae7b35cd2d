package replication

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"
)

const (
	hashComparisonInterval = 2 * time.Second
	// retainedHashCount exceeds the entries of two comparison intervals.
	retainedHashCount = 1 << 15
)

// ErrDiverged means that this replica and a majority reached different states from the same entries.
var ErrDiverged = errors.New("ledger state diverged")

// hashHistory holds the state hash after each recently applied entry. It is safe for concurrent use.
type hashHistory struct {
	mutex sync.Mutex
	slots [retainedHashCount]struct{ index, hash uint64 }
}

func (h *hashHistory) addHash(index, hash uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	slot := &h.slots[index%retainedHashCount]
	slot.index, slot.hash = index, hash
}

// contradicts reports whether this replica is known to have had another hash at the peer's applied index.
func (h *hashHistory) contradicts(peer Status) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	slot := h.slots[peer.AppliedIndex%retainedHashCount]
	return slot.index == peer.AppliedIndex && slot.hash != 0 && peer.StateHash != 0 && slot.hash != peer.StateHash
}

// compareHashesPeriodically stops the node once a majority of the replicas contradict it. With fewer,
// it is unknown which replica is wrong, so the contradiction is only logged.
func (n *Node) compareHashesPeriodically(history *hashHistory) {
	var statuses []Status
	for n.sleep(hashComparisonInterval) {
		// The statuses are one interval old, so that this replica has reached their indexes.
		var addresses []string
		for _, status := range statuses {
			if status.ClusterID == n.GetStatus().ClusterID && history.contradicts(status) {
				addresses = append(addresses, status.Address)
			}
		}
		if len(addresses) > len(n.config.Peers)/2 {
			n.stop(fmt.Errorf("%w from that of %s: move %s away and restart this server, which then copies their state",
				ErrDiverged, strings.Join(addresses, ", "), n.config.Storage.Directory))
		} else if len(addresses) > 0 {
			n.config.Logger.Error("ledger state differs from that of a peer", "peers", addresses)
		}
		statuses = n.ListReplicas(n.lifetime)
	}
}
