package model

import (
	"slices"
	"sync"

	"github.com/kobaltline/twin/internal/base/spill"
	"github.com/kobaltline/twin/internal/sim"
)

// A Recorder sees only the shards of its own process, from their first tick. With Options.RecordsMessages, the messages are
// part of each shard's records instead, so they survive checkpoints and reach the worker that collects the result.

// recordMessages is followed by messages of its tick. BuildLog removes it before the records are hashed.
const recordMessages RecordKind = 255

// recordingShard adds its messages to its records.
type recordingShard struct {
	*shard
	// discarded makes the shard and its platform collect each tick's messages.
	discarded transcript
}

func newRecordingShard(inner *shard) *recordingShard {
	s := &recordingShard{shard: inner}
	s.transcript = &s.discarded
	if s.platform.isReporting {
		s.platform.transcript = &s.discarded
	}
	return s
}

// Step implements sim.Shard.
func (s *recordingShard) Step(step int, inputs []sim.Batch, output *sim.Output) error {
	s.discarded = s.discarded[:0]
	if err := s.shard.Step(step, inputs, output); err != nil {
		return err
	}
	if step > 0 && s.platform.isReporting {
		s.recordMessages(s.now-1, s.platform.replies)
	}
	s.recordMessages(s.now, s.sent)
	return nil
}

func (s *recordingShard) recordMessages(at tick, messages []message) {
	if payload := viewBytes(messages); len(payload) > 0 {
		writeRecord(s.shard, &valueRecord{recordHeader: recordHeader{service: NoService, at: at, kind: recordMessages}, value: uint64(len(payload))})
		s.output.Records = append(s.output.Records, payload...)
	}
}

// BuildLog is BuildStoredResult for a run with Options.RecordsMessages, and also returns its log. That is nil if the run
// has a Failure. Unless file is nil, it holds the log's messages too.
func BuildLog(
	prepared *Prepared, runSpec RunSpec, eventCount int64, shardCount int, loadRecords func(shard int) ([]byte, error), file *spill.File,
) (*Result, *Log, error) {
	compiled, err := newPlan(prepared, runSpec, nil)
	if err != nil {
		return nil, nil, err
	}
	var mutex sync.Mutex
	messages, stored := make(transcript, prepared.tickCount), (*storedStreams)(nil)
	if file != nil {
		stored = newStoredStreams(len(prepared.recordings), file)
	}
	log, err := collectShards(prepared, shardCount, func(shard int) ([]byte, error) {
		records, err := loadRecords(shard)
		if err != nil {
			return nil, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		records, err = messages.extractMessages(records)
		if stored != nil {
			stored.addPart(messages)
			clear(messages)
		}
		return records, err
	}, file)
	if err != nil {
		return nil, nil, err
	}
	if log.result.Failure != nil {
		return log.result, nil, nil
	}
	if stored != nil {
		log.addStoredStreams(compiled, stored, eventCount)
	} else {
		log.addStreams(compiled, []transcript{messages}, eventCount)
	}
	return log.result, log, nil
}

// extractMessages adds the messages in a shard's records to the transcript, and returns the other records.
func (t transcript) extractMessages(records []byte) (others []byte, _ error) {
	for len(records) >= recordSize {
		record, size := readRecord[valueRecord](records), uint64(recordSize)
		if record.hasPayload() || record.kind == recordMessages {
			size += min(record.value, uint64(len(records)))
		}
		switch {
		case size > uint64(len(records)), record.kind == recordMessages && uint(record.at) >= uint(len(t)):
			return nil, errMalformedRecords
		case record.kind == recordMessages:
			// Records have no alignment.
			start, count := len(t[record.at]), int(record.value)/(4*messageWords)
			t[record.at] = slices.Grow(t[record.at], count)[:start+count]
			copy(viewBytes(t[record.at][start:]), records[recordSize:size])
		default:
			others = append(others, records[:size]...)
		}
		records = records[size:]
	}
	return others, nil
}
