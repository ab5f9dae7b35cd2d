package process

import (
	"bytes"
	"cmp"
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
	// sequence counts the records that the verifier has queued before this one.
	sequence uint64
}

// verification is a batch of records that a session repeats.
type verification struct {
	// records is sorted by sequence.
	records []decisionRecord
	// ended is closed once they are verified or back in the queue.
	ended chan struct{}
}

// verifier repeats the decisions of one program in processes that never make an
// original decision.
type verifier struct {
	pool *pool
	// mismatch is the first nondeterminism found. It fails every later
	// verification, since the table may hold replies that agreed by chance.
	mismatch atomic.Pointer[Fault]

	mutex sync.Mutex
	// queue, which is sorted by sequence, and inFlight hold the unverified decisions of all sessions.
	queue        []decisionRecord
	inFlight     []*verification
	queueBytes   int
	nextSequence uint64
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
		records[index], copies = decisionRecord{request: copies[:len(request)], reply: replies[index]}, copies[len(request):]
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
	for _, record := range records {
		record.sequence = v.nextSequence
		v.queue, v.nextSequence = append(v.queue, record), v.nextSequence+1
	}
	v.queueBytes += measureRecords(records)
}

func measureRecords(records []decisionRecord) (byteCount int) {
	for _, record := range records {
		byteCount += len(record.request) + len(record.reply)
	}
	return byteCount
}

// readBacklog returns the size of the queue, and how long its verification must still wait.
func (v *verifier) readBacklog() (byteCount int, delay time.Duration) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.queueBytes, time.Until(v.readyAt)
}

// verifyBacklog verifies the queue if it is large.
func (v *verifier) verifyBacklog(session *Session) error {
	if byteCount, delay := v.readBacklog(); byteCount < maxBacklogBytes || delay > 0 {
		return nil
	}
	return v.verifyQueue(session, false)
}

// verifyAll returns nil once every decision that was queued before the call is verified.
func (v *verifier) verifyAll(session *Session) error {
	_, delay := v.readBacklog()
	if err := sleep(session.ctx, delay); err != nil {
		return err
	}
	return v.verifyQueue(session, true)
}

// verifyQueue verifies the records that are queued at the call, in batches, so that concurrent callers share them. With
// awaitsOthers it also waits for the earlier records that other sessions hold, which return them if they are canceled.
func (v *verifier) verifyQueue(session *Session, awaitsOthers bool) error {
	v.mutex.Lock()
	endSequence := v.nextSequence
	v.mutex.Unlock()
	for hasRecords := true; hasRecords && v.mismatch.Load() == nil; {
		switch own, other := v.startVerification(endSequence); {
		case own != nil:
			err := v.verifyRecords(session, own.records)
			if v.endVerification(own, err == nil); err != nil {
				return err
			}
		case other != nil && awaitsOthers:
			select {
			case <-other.ended:
			case <-session.ctx.Done():
				return context.Cause(session.ctx)
			}
		default:
			hasRecords = false
		}
	}
	if fault := v.mismatch.Load(); fault != nil {
		return fault
	}
	return nil
}

// startVerification takes a batch from the queue if that has a record before endSequence. Otherwise it returns another
// session's batch with such a record, or nil.
func (v *verifier) startVerification(endSequence uint64) (own, other *verification) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.queue) == 0 || v.queue[0].sequence >= endSequence {
		if index := slices.IndexFunc(v.inFlight, func(batch *verification) bool { return batch.records[0].sequence < endSequence }); index >= 0 {
			return nil, v.inFlight[index]
		}
		return nil, nil
	}
	count := min(maxBatchRequests, len(v.queue))
	own = &verification{records: v.queue[:count:count], ended: make(chan struct{})}
	v.queue, v.inFlight = v.queue[count:], append(v.inFlight, own)
	v.queueBytes -= measureRecords(own.records)
	if len(v.queue) == 0 {
		v.queue = nil // frees the array
	}
	return own, nil
}

func (v *verifier) endVerification(batch *verification, isVerified bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.inFlight = slices.DeleteFunc(v.inFlight, func(other *verification) bool { return other == batch })
	if !isVerified {
		v.queue, v.queueBytes = slices.Concat(batch.records, v.queue), v.queueBytes+measureRecords(batch.records)
		slices.SortFunc(v.queue, func(a, b decisionRecord) int { return cmp.Compare(a.sequence, b.sequence) })
	}
	close(batch.ended)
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
