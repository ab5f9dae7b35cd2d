package simtest

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/kobaltline/twin/internal/sim"
)

// HashCaller is the Caller of a random model. It answers a call with a hash of the request and
// keeps an order-independent checksum of the committed calls.
type HashCaller struct {
	// CommittedChecksum sums a hash of every committed call.
	CommittedChecksum atomic.Uint64
}

// CallBatch implements sim.Caller.
func (c *HashCaller) CallBatch(calls []sim.Call) error {
	for index := range calls {
		call := &calls[index]
		reply := sim.Seed(binary.LittleEndian.Uint64(call.Request)).Derive(uint64(call.Endpoint))
		call.Reply = binary.LittleEndian.AppendUint64(nil, uint64(reply))
	}
	return nil
}

// ObserveCommitted implements sim.CommitObserver.
func (c *HashCaller) ObserveCommitted(calls []sim.Call) {
	for _, call := range calls {
		request, reply := binary.LittleEndian.Uint64(call.Request), binary.LittleEndian.Uint64(call.Reply)
		c.CommittedChecksum.Add(sim.Seed(request).Draw(uint64(call.LP), reply, call.Time))
	}
}
