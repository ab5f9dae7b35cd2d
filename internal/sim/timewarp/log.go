package timewarp

import "slices"

// BoundaryLog holds the batches that one shard exchanged with the others in a finished run. It predicts those of a
// similar run, and is immutable.
type BoundaryLog struct {
	shardIndex int
	// steps holds the non-empty batches of each step. A key is twice the other shard's index, plus 1 for a sent batch.
	steps               []batchList
	scratch             batchList
	sizeBytes, maxBytes int
}

// SizeBytes returns the memory that the log occupies.
func (l *BoundaryLog) SizeBytes() int { return l.sizeBytes }

// appendBoundary adds the next step, and reports whether the log is still within maxBytes.
func (l *BoundaryLog) appendBoundary(final boundary) bool {
	list := l.scratch[:0]
	for other, received := range final.received {
		if other != l.shardIndex && len(received) > 0 {
			list = list.appendBatch(2*other, received)
		}
		if sent := final.sent[other]; len(sent) > 0 {
			list = list.appendBatch(2*other+1, sent)
		}
	}
	l.steps, l.scratch = append(l.steps, slices.Clone(list)), list
	l.sizeBytes += sliceHeaderBytes + wordBytes*len(list)
	return l.sizeBytes <= l.maxBytes
}

// copyBoundary fills an empty boundary with the batches of step.
func (l *BoundaryLog) copyBoundary(step int, target boundary) {
	if step >= len(l.steps) {
		return
	}
	for key, batch := range l.steps[step].all() {
		batches := target.received
		if key%2 == 1 {
			batches = target.sent
		}
		batches[key/2] = append(batches[key/2], batch...)
	}
}
