package link

import (
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"
)

// checksPerTimeout is the number of liveness checks in Config.Timeout. Counting checks instead of elapsed time
// keeps a process that was itself paused from failing its links when it resumes.
const checksPerTimeout = 4

// writeTimeoutFactor extends Config.Timeout for a blocked write, which the kernel resumes only after a third of
// the socket's buffer has drained.
const writeTimeoutFactor = 8

// liveness records what happened since the last check.
type liveness struct {
	isReceiving, hasRead, hasWritten atomic.Bool
	// These count the consecutive checks without progress. Only checkLiveness uses them.
	silentCheckCount, stalledCheckCount int
}

// progressReader records every read, so that a large frame on a slow path does not time out.
type progressReader struct {
	source   io.Reader
	liveness *liveness
}

func (r progressReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.liveness.hasRead.Store(true)
	return count, err
}

func (c *Conn) scheduleLivenessCheck() {
	time.AfterFunc(c.config.Timeout/checksPerTimeout, c.checkLiveness)
}

func (c *Conn) checkLiveness() {
	if c.ctx.Err() != nil {
		return
	}
	state := &c.liveness
	hasRead, hasWritten := state.hasRead.Swap(false), state.hasWritten.Swap(false)
	c.mutex.Lock()
	isWriting := c.isWriting
	c.mutex.Unlock()
	state.silentCheckCount = countConsecutive(state.silentCheckCount, state.isReceiving.Load() && !hasRead)
	state.stalledCheckCount = countConsecutive(state.stalledCheckCount, isWriting && !hasWritten)
	switch {
	case state.silentCheckCount >= checksPerTimeout:
		c.Fail(fmt.Errorf("the peer sent nothing for %v: %w", c.config.Timeout, os.ErrDeadlineExceeded))
	case state.stalledCheckCount >= writeTimeoutFactor*checksPerTimeout:
		c.Fail(fmt.Errorf("the peer read nothing for %v: %w", writeTimeoutFactor*c.config.Timeout, os.ErrDeadlineExceeded))
	case c.config.SendsHeartbeats && !isWriting:
		c.Send()
	}
	c.scheduleLivenessCheck()
}

func countConsecutive(count int, isMet bool) int {
	if isMet {
		return count + 1
	}
	return 0
}
