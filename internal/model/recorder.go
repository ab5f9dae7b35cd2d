package model

import (
	"slices"

	"github.com/kobaltline/twin/internal/sim"
)

// Recorder collects the messages of the latest simulation that had it in its Options. The zero value is ready for use.
type Recorder struct {
	plan *plan
	// shards has an element for each shard, and replies is that of the platform.
	shards  []transcript
	replies transcript
}

// transcript holds the messages of one sender, by tick. It is not part of a shard's state: the last execution of a
// tick is the one that commits.
type transcript [][]message

// storeTick ignores the ticks of a shard that resumed from a checkpoint, and so lacks the earlier ones.
func (t *transcript) storeTick(now tick, messages []message) {
	if int(now) == len(*t) {
		*t = slices.Grow(*t, 1)[:now+1] // reuses the memory of a transcript that was truncated
	}
	if int(now) < len(*t) {
		(*t)[now] = append((*t)[now][:0], messages...)
	}
}

func (r *Recorder) reset(compiled *plan, shardCount int) {
	*r = Recorder{plan: compiled, shards: make([]transcript, shardCount)}
}

func (r *Recorder) attachShard(s *shard, index int) {
	r.shards[index] = make(transcript, 0, s.tickCount)
	s.transcript = &r.shards[index]
	if s.platform.isReporting {
		s.platform.transcript = &r.replies
	}
}

// BuildResult is the package's BuildResult, and also returns the run's log. That is nil if the run has a Failure, or
// if this process did not execute all steps of all shards.
func (r *Recorder) BuildResult(outcome sim.Outcome) (*Result, *Log, error) {
	tickCount := int(r.plan.tickCount)
	log, err := buildLogWithoutStreams(r.plan.Prepared, outcome)
	if err != nil {
		return nil, nil, err
	}
	if log.result.Failure != nil || slices.ContainsFunc(r.shards, func(t transcript) bool { return len(t) < tickCount }) {
		return log.result, nil, nil
	}
	log.addStreams(r.plan, append(r.shards, r.replies), outcome.EventCount)
	return log.result, log, nil
}

// addStreams completes the log of a full run.
func (l *Log) addStreams(compiled *plan, transcripts []transcript, eventCount int64) {
	var streams streamTable
	streams.sortMessages(transcripts, len(l.services))
	requestCount := 0
	for id := range getStreamID(int32(len(l.services)), 0) {
		service, source := id.split()
		l.services[service].streams[source] = streams.getStream(id)
		if source == topicRequests {
			requestCount += len(streams.getStream(id)) // requestIndex repeats them.
		}
	}
	l.runParameters, l.eventCount = compiled.runParameters, eventCount
	l.ownSizeBytes = int64(cap(streams.events)+requestCount)*eventSizeBytes + int64(len(l.services))*serviceLogSizeBytes
	if l.common.hasMachines {
		l.ownSizeBytes += int64(requestCount) * traceBytesPerRequest
	}
}

// streamTable holds messages by stream.
type streamTable struct {
	events []event
	// starts has an index into events for each stream, and then their count.
	starts []int
}

func (t *streamTable) getStream(id streamID) []event { return t.events[t.starts[id]:t.starts[id+1]] }

// sortMessages replaces the table's events. Each stream must be in only one of the transcripts.
func (t *streamTable) sortMessages(transcripts []transcript, serviceCount int) {
	// In this counting sort, element id+1 moves from the start of stream id to its end.
	starts := append(t.starts[:0], make([]int, getStreamID(int32(serviceCount), 0)+2)...)
	for _, source := range transcripts {
		for _, messages := range source {
			for index := range messages {
				m := &messages[index]
				starts[getStreamID(m.service, messageTopics[m.kind])+2]++
				if m.kind == messageMembership {
					starts[getStreamID(m.service, topicMembership)+2]++
				}
			}
		}
	}
	for index := range starts[1:] {
		starts[index+1] += starts[index]
	}
	count := starts[len(starts)-1]
	t.events, t.starts = slices.Grow(t.events[:0], count)[:count], starts
	for _, source := range transcripts {
		for now, messages := range source {
			for index := range messages {
				m := &messages[index]
				t.addEvent(messageTopics[m.kind], tick(now), m)
				if m.kind == messageMembership {
					t.addEvent(topicMembership, tick(now), m)
				}
			}
		}
	}
}

func (t *streamTable) addEvent(source topic, now tick, m *message) {
	end := &t.starts[getStreamID(m.service, source)+1]
	t.events[*end] = event{now, m.kind, m.index, m.first, m.second}
	*end++
}
