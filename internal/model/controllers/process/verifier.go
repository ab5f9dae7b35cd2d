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
)

// decisionRecord is a request with the reply that a process gave.
type decisionRecord struct {
	request []byte
	*cachedDecision
}

// verifier repeats the decisions of one program in processes that never make an
// original decision.
type verifier struct {
	pool *pool
	// mismatch is the first nondeterminism found. It fails every later
	// verification, since the cache may hold replies that agreed by chance.
	mismatch atomic.Pointer[Fault]

	mutex sync.Mutex
	// readyAt is clockProbeDelay after the program's first decision.
	readyAt time.Time
	// sample holds decisions of earlier verifications. Repeating them exposes
	// slow clocks and state that accumulates over many runs.
	sample []decisionRecord
}

// getRemainingDelay returns how long verification must still wait. The first
// call, which follows the program's first decision, starts the delay.
func (v *verifier) getRemainingDelay() time.Duration {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.readyAt.IsZero() {
		v.readyAt = time.Now().Add(clockProbeDelay)
	}
	return time.Until(v.readyAt)
}

// verifyRecords repeats the unverified records in reverse order. It
// returns a Fault of kind FaultNondeterministic if a decision differs.
func (v *verifier) verifyRecords(ctx context.Context, records []decisionRecord, cpuTime *atomic.Int64) error {
	if len(records) > 0 {
		if err := sleep(ctx, v.getRemainingDelay()); err != nil {
			return err
		}
	}
	if fault := v.mismatch.Load(); fault != nil {
		return fault
	}
	records = slices.DeleteFunc(records, func(record decisionRecord) bool { return record.isVerified.Load() })
	if len(records) == 0 {
		return nil
	}
	records = v.mixWithSample(records)
	slices.Reverse(records)
	requests := make([][]byte, len(records))
	for index, record := range records {
		requests[index] = record.request
	}
	replies, err := v.pool.exchange(ctx, requests, cpuTime)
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
	for _, record := range records {
		record.isVerified.Store(true)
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
