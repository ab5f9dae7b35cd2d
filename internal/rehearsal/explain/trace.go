package explain

import (
	"bufio"
	"cmp"
	"encoding/json"
	"slices"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
)

// traceWriter filters a run's trace and encodes it as JSON Lines.
type traceWriter struct {
	subject  *Subject
	options  ReplayOptions
	selected map[int]bool
	// callers and callees are indexed by service.
	callers, callees [][]int
	// activities holds, in time order, those that are not written yet.
	activities []activityLine

	buffer    *bufio.Writer
	encoder   *json.Encoder
	lineCount int64
	// err is the first write error.
	err error
}

type messageLine struct {
	TimeMilliseconds    sim.Time `json:"time_ms"`
	Type                string   `json:"type"`
	Service             string   `json:"service"`
	Kind                string   `json:"kind"`
	Receiver            string   `json:"receiver,omitempty"` // empty for a publication
	ReceiverCount       int      `json:"receivers"`
	ReceiveMilliseconds sim.Time `json:"receive_time_ms"`
	Payload             [4]int64 `json:"payload"`
}

type activityLine struct {
	TimeMilliseconds sim.Time `json:"time_ms"`
	Type             string   `json:"type"`
	Event
}

func (s *Subject) newTraceWriter(options ReplayOptions) (*traceWriter, error) {
	fleet := s.Fleet.Snapshot
	writer := &traceWriter{
		subject: s, options: options, selected: map[int]bool{}, buffer: bufio.NewWriterSize(options.Trace, 1<<16),
		callers: make([][]int, len(fleet.Services)), callees: make([][]int, len(fleet.Services)),
	}
	writer.encoder = json.NewEncoder(writer.buffer)
	for _, call := range fleet.Calls {
		writer.callers[call.Callee] = append(writer.callers[call.Callee], call.Caller)
		writer.callees[call.Caller] = append(writer.callees[call.Caller], call.Callee)
	}
	for _, name := range options.Services {
		service, err := s.findService(name)
		if err != nil {
			return nil, err
		}
		writer.selected[service] = true
	}
	return writer, nil
}

func (w *traceWriter) includesService(service int) bool {
	return len(w.selected) == 0 || w.selected[service]
}

func (w *traceWriter) includesTime(now sim.Time) bool {
	return now >= sim.Time(w.options.From) && (w.options.Until == 0 || now < sim.Time(w.options.Until))
}

// queueActivities selects the activities of result, which are then written between the messages.
func (w *traceWriter) queueActivities(result *model.Result) {
	fleet := w.subject.Fleet
	for index := range fleet.Snapshot.Services {
		if !w.includesService(index) {
			continue
		}
		for _, activity := range fleet.Prepared.DecodeService(index, result.GetRecords(index)).Activities {
			if !w.includesTime(activity.Time) {
				continue
			}
			line := activityLine{activity.Time, "transition", w.subject.newEvent(fleet.Snapshot.Services[index].Name, activity)}
			if activity.Kind.IsControllerAction() {
				line.Type = "action"
			}
			w.activities = append(w.activities, line)
		}
	}
	slices.SortStableFunc(w.activities, func(a, b activityLine) int { return cmp.Compare(a.TimeMilliseconds, b.TimeMilliseconds) })
}

func (w *traceWriter) writeActivitiesBefore(end sim.Time) {
	for len(w.activities) > 0 && w.activities[0].TimeMilliseconds < end {
		w.writeLine(w.activities[0])
		w.activities = w.activities[1:]
	}
}

func (w *traceWriter) writeMessage(message model.Message) {
	w.writeActivitiesBefore(message.Time)
	fleet := w.subject.Fleet.Snapshot
	line := messageLine{
		TimeMilliseconds: message.Time, Type: "message", Service: fleet.Services[message.Service].Name, Kind: message.Name,
		ReceiverCount: 1, ReceiveMilliseconds: message.Time + model.TickLength,
	}
	copy(line.Payload[:], message.Values[:])
	var subscribers []int
	switch message.Peer {
	case model.PeerCallees:
		subscribers = w.callees[message.Service]
	case model.PeerCallers:
		subscribers = w.callers[message.Service]
	case model.PeerZone:
		line.Receiver = "zone:" + fleet.Zones[message.Values[0]].Name
	case model.PeerDistributor:
		line.Receiver = "platform:distributor"
	}
	if line.Receiver == "" {
		line.ReceiverCount = len(subscribers)
	}
	if message.FromPlatform {
		line.Service, line.Receiver, line.ReceiveMilliseconds = line.Receiver, line.Service, message.Time
	}
	if w.includesTime(message.Time) && (w.includesService(message.Service) || slices.ContainsFunc(subscribers, w.includesService)) {
		w.writeLine(line)
	}
}

func (w *traceWriter) writeLine(line any) {
	if w.err != nil {
		return
	}
	w.lineCount++
	w.err = w.encoder.Encode(line)
	if w.err == nil && w.options.Speed > 0 {
		w.err = w.buffer.Flush() // A paced trace is read while it grows.
	}
}
