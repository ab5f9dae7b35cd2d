package process

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
)

const (
	// clockProbeDelay separates a program's first decision from its first
	// verification, so that a clock with a resolution of one second has advanced.
	clockProbeDelay = 1100 * time.Millisecond
	// sampleCapacity is how many earlier decisions every verification repeats.
	sampleCapacity = 32
	// maxSampleBytes keeps large rollout inputs out of the sample.
	maxSampleBytes = 4096
	// maxBacklogBytes bounds the queued decisions, once clockProbeDelay has elapsed.
	maxBacklogBytes = 256 << 10
)

// decisionRecord is a request with the reply that a process gave.
type decisionRecord struct {
	request, reply []byte
}

// verifier repeats the decisions of one program in processes that never make an
// original decision.
type verifier struct {
	pool *pool
	// mismatch is the first nondeterminism found. It fails every later
	// verification, since the table may hold replies that agreed by chance.
	mismatch atomic.Pointer[Fault]

	// inFlight is held for reading from the time that records leave the queue until they are verified or back in it.
	inFlight sync.RWMutex

	mutex sync.Mutex
	// queue holds the unverified decisions of all sessions.
	queue      []decisionRecord
	queueBytes int
	// readyAt is clockProbeDelay after the program's first decision.
	readyAt time.Time
	// sample holds decisions of earlier verifications. Repeating them exposes
	// slow clocks and state that accumulates over many runs.
	sample []decisionRecord
}

// newDecisionRecords pairs replies with copies of requests, whose memory the caller reuses.
func newDecisionRecords(requests, replies [][]byte) []decisionRecord {
	records, copies := make([]decisionRecord, len(requests)), slices.Concat(requests...)
	for index, request := range requests {
		records[index], copies = decisionRecord{copies[:len(request)], replies[index]}, copies[len(request):]
	}
	return records
}

// enqueueRecords queues decisions for verification. The program's first one starts clockProbeDelay.
func (v *verifier) enqueueRecords(records []decisionRecord) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.readyAt.IsZero() {
		v.readyAt = time.Now().Add(clockProbeDelay)
	}
	v.queue = append(v.queue, records...)
	for _, record := range records {
		v.queueBytes += len(record.request) + len(record.reply)
	}
}

// readBacklog returns the size of the queue, and how long its verification must still wait.
func (v *verifier) readBacklog() (byteCount int, delay time.Duration) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.queueBytes, time.Until(v.readyAt)
}

// verifyBacklog verifies the queue if it is large.
func (v *verifier) verifyBacklog(session *Session) error {
	if byteCount, delay := v.readBacklog(); byteCount < maxBacklogBytes || delay > 0 || !v.inFlight.TryRLock() {
		return nil
	}
	defer v.inFlight.RUnlock()
	return v.verifyQueue(session)
}

// verifyAll returns nil once every decision that was queued before the call is verified.
func (v *verifier) verifyAll(session *Session) error {
	_, delay := v.readBacklog()
	if err := sleep(session.ctx, delay); err != nil {
		return err
	}
	v.inFlight.RLock()
	err := v.verifyQueue(session)
	v.inFlight.RUnlock()
	if err != nil {
		return err
	}
	// Other sessions may hold earlier records, and return them to the queue if they are canceled.
	v.inFlight.Lock()
	defer v.inFlight.Unlock()
	return v.verifyQueue(session)
}

// verifyQueue verifies the records that are queued at the call, in batches, so that concurrent callers share them.
func (v *verifier) verifyQueue(session *Session) error {
	records, remainingCount := v.takeRecords(maxBatchRequests)
	for len(records) > 0 && v.mismatch.Load() == nil {
		if err := v.verifyRecords(session, records); err != nil {
			v.enqueueRecords(records)
			return err
		}
		records, _ = v.takeRecords(min(remainingCount, maxBatchRequests))
		remainingCount -= len(records)
	}
	if fault := v.mismatch.Load(); fault != nil {
		return fault
	}
	return nil
}

// takeRecords removes up to maxCount records from the front of the queue.
func (v *verifier) takeRecords(maxCount int) (records []decisionRecord, remainingCount int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	count := min(maxCount, len(v.queue))
	records, v.queue = v.queue[:count:count], v.queue[count:]
	for _, record := range records {
		v.queueBytes -= len(record.request) + len(record.reply)
	}
	if len(v.queue) == 0 {
		v.queue = nil // frees the array
	}
	return records, len(v.queue)
}

// verifyRecords repeats records in reverse order. It returns a Fault of kind FaultNondeterministic if a decision differs.
func (v *verifier) verifyRecords(session *Session, records []decisionRecord) error {
	records = v.mixWithSample(records)
	slices.Reverse(records)
	requests := make([][]byte, len(records))
	for index, record := range records {
		requests[index] = record.request
	}
	replies, err := v.pool.exchange(session.ctx, requests, &session.cpuTime)
	if err != nil {
		return err
	}
	for index, record := range records {
		if !areRepliesEqual(record.reply, replies[index]) {
			program := v.pool.program
			fault := program.newFault(FaultNondeterministic, "one process decided %s and another decided %s for the input %s",
				formatReply(record.reply), formatReply(replies[index]), formatRequest(program.role, record.request))
			fault.request = record.request
			v.mismatch.CompareAndSwap(nil, fault)
			return fault
		}
	}
	return nil
}

// mixWithSample returns the sample followed by records, and adds one of records
// to the sample.
func (v *verifier) mixWithSample(records []decisionRecord) []decisionRecord {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	mixed := slices.Concat(v.sample, records)
	selected := records[rand.IntN(len(records))]
	if len(selected.request) > maxSampleBytes {
		return mixed
	}
	if len(v.sample) < sampleCapacity {
		v.sample = append(v.sample, selected)
	} else {
		v.sample[rand.IntN(sampleCapacity)] = selected
	}
	return mixed
}

// areRepliesEqual compares decisions by value, because protobuf allows several
// encodings. Two errors are equal whatever their text, which may hold addresses.
func areRepliesEqual(first, second []byte) bool {
	return bytes.Equal(first, second) || bytes.Equal(canonicalizeReply(first), canonicalizeReply(second))
}

// canonicalizeReply returns the canonical encoding of reply, or nil for an error.
func canonicalizeReply(reply []byte) []byte {
	var decision controller.Decision
	if errorMessage, err := wire.ParseDecision(reply, &decision); err != nil || errorMessage != "" {
		return nil
	}
	return wire.AppendDecision(nil, &decision)
}

func sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return nil
	}
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
