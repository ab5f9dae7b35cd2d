package process

import (
	"sync"
	"sync/atomic"
)

const (
	// generationBytes bounds each of a decision cache's two generations.
	generationBytes = 16 << 20
	// entryOverheadBytes estimates a map slot and a cachedDecision.
	entryOverheadBytes = 112
)

// cachedDecision is a process's answer to one input.
type cachedDecision struct {
	// reply is what the process wrote. validReply is the same, unless reply
	// violates the contract; then it is an error reply.
	reply, validReply []byte
	// isVerified is true once a second process has given the same reply. Until
	// then, every session that uses the decision is obliged to verify it.
	isVerified atomic.Bool
}

// decisionCache memoizes one program's decisions by their encoded input. The
// runs of a rehearsal share most inputs, and a hit saves a pipe round trip (see
// journal/controller-processes.md). It evicts by generation, because it is
// bounded in bytes and a hit must be cheap. The zero value is an empty cache.
type decisionCache struct {
	mutex             sync.RWMutex
	current, previous map[string]*cachedDecision
	currentBytes      int
}

// getDecision returns the decision for request, or nil.
func (c *decisionCache) getDecision(request []byte) *cachedDecision {
	c.mutex.RLock()
	decision, isCurrent := c.current[string(request)]
	if !isCurrent {
		decision = c.previous[string(request)]
	}
	c.mutex.RUnlock()
	if decision != nil && !isCurrent {
		c.addDecision(request, decision)
	}
	return decision
}

func (c *decisionCache) addDecision(request []byte, decision *cachedDecision) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || c.currentBytes >= generationBytes {
		c.current, c.previous, c.currentBytes = map[string]*cachedDecision{}, c.current, 0
	}
	c.current[string(request)] = decision
	c.currentBytes += len(request) + len(decision.reply) + entryOverheadBytes
}
