package telemetry

import (
	"context"
	"errors"
	"io"
	"sync"

	"github.com/kobaltline/twin/internal/fleet/csvtable"
)

// recordSource yields the parts of a file to one parser.
type recordSource interface {
	// claimPart takes the next part in file order, or returns io.EOF. Calls are serialized across
	// all sources of a file.
	claimPart() error
	// visitPart visits the records of the claimed part, concurrently with other sources.
	visitPart(visit csvtable.RecordVisitor) error
}

// partQueue numbers the parts of a file and keeps the error of the earliest part, so that the
// reported line does not depend on scheduling.
type partQueue struct {
	mutex      sync.Mutex
	partCount  int
	err        error
	failedPart int
}

func (q *partQueue) claimNext(ctx context.Context, source recordSource) (part int, isClaimed bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.err != nil {
		return 0, false
	}
	q.partCount++
	q.failedPart = q.partCount
	q.err = ctx.Err()
	if q.err == nil {
		q.err = source.claimPart()
	}
	return q.partCount, q.err == nil
}

func (q *partQueue) recordFailure(part int, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.err == nil || part < q.failedPart {
		q.failedPart, q.err = part, err
	}
}

// parseRecords parses a file on several goroutines, each with its own source.
func parseRecords(ctx context.Context, header *csvtable.Header, samples *collector, newSource func(*recordParser) recordSource) error {
	columns, err := bindLayout(header, samples)
	if err != nil {
		return err
	}
	var queue partQueue
	var group sync.WaitGroup
	for _, sink := range samples.sinks {
		group.Go(func() {
			parser := &recordParser{layout: columns, sink: sink}
			source := newSource(parser)
			for {
				part, isClaimed := queue.claimNext(ctx, source)
				if !isClaimed {
					return
				}
				if err := source.visitPart(parser.parseRecord); err != nil {
					queue.recordFailure(part, err)
				}
			}
		})
	}
	group.Wait()
	if errors.Is(queue.err, io.EOF) {
		return nil
	}
	return queue.err
}
