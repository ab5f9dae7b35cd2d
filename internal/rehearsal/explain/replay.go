package explain

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/model/controllers/process"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/sequential"
)

// ReplayOptions selects a run and the part of its trace to export.
type ReplayOptions struct {
	Control  bool      // replay the control run instead of the candidate
	Speed    float64   // virtual seconds per wall-clock second; 0 is unpaced
	Trace    io.Writer // receives JSON Lines; nil exports nothing
	Services []string  // keep only what these services did, sent or received
	From     spec.Duration
	Until    spec.Duration // exclusive; 0 is the end of the run
}

// ReplayResult is the document of `twin replay`.
type ReplayResult struct {
	Scenario        string `json:"scenario"`
	TraceDigest     string `json:"trace_digest"`
	ExpectedDigest  string `json:"expected_digest"`
	Verified        bool   `json:"verified"`
	EventsCommitted int64  `json:"events_committed"`
	LinesWritten    int64  `json:"lines_written"`
}

// Replay executes the subject's run on the sequential engine and compares its digest with the verdict's.
func (s *Subject) Replay(ctx context.Context, options ReplayOptions) (ReplayResult, error) {
	replay := ReplayResult{Scenario: s.Scenario.Name, ExpectedDigest: s.Verdict.TraceDigest}
	request, err := s.Fleet.PlanCandidate(s.Change, s.Scenario)
	if err != nil {
		return replay, err
	}
	if options.Control {
		request.Change, replay.ExpectedDigest = nil, s.Verdict.ControlDigest
	}
	simulation, err := s.Fleet.BuildModel(request)
	if err != nil {
		return replay, err
	}
	writer, err := s.newTraceWriter(simulation, options)
	if err != nil {
		return replay, err
	}
	start := time.Now()
	observers := sequential.Options{BeforeTime: func(now sim.Time) error {
		if options.Speed > 0 {
			select {
			case <-time.After(time.Duration(float64(now)*float64(time.Millisecond)/options.Speed) - time.Since(start)):
			case <-ctx.Done():
			}
		}
		return context.Cause(ctx)
	}}
	if options.Trace != nil {
		observers.OnEvent, observers.OnRecord = writer.writeMessage, writer.writeRecord
	}
	host := &process.Host{}
	defer host.Close()
	session, err := host.OpenSession(ctx, s.Fleet.Snapshot)
	if err != nil {
		return replay, err
	}
	defer session.Close()
	simulation.Caller = session
	result, err := sequential.Run(ctx, *simulation, observers)
	if err = cmp.Or(err, writer.buffer.Flush()); err != nil {
		return replay, err
	}
	replay.TraceDigest, replay.EventsCommitted, replay.LinesWritten = result.Digest.String(), result.Stats.EventsCommitted, writer.lineCount
	replay.Verified = replay.TraceDigest == replay.ExpectedDigest
	return replay, nil
}

// traceWriter filters a run's trace and encodes it as JSON Lines.
type traceWriter struct {
	subject     *Subject
	options     ReplayOptions
	subscribers [][]sim.LPID
	selectedLPs map[sim.LPID]bool
	buffer      *bufio.Writer
	encoder     *json.Encoder
	lineCount   int64
}

type messageLine struct {
	TimeMilliseconds    sim.Time    `json:"time_ms"`
	Type                string      `json:"type"`
	Service             string      `json:"service"`
	Kind                string      `json:"kind"`
	Receiver            string      `json:"receiver,omitempty"` // empty for a publication
	ReceiverCount       int         `json:"receivers"`
	ReceiveMilliseconds sim.Time    `json:"receive_time_ms"`
	Payload             sim.Payload `json:"payload"`
}

type activityLine struct {
	TimeMilliseconds sim.Time `json:"time_ms"`
	Type             string   `json:"type"`
	Event
}

func (s *Subject) newTraceWriter(simulation *sim.Model, options ReplayOptions) (*traceWriter, error) {
	writer := &traceWriter{subject: s, options: options, subscribers: simulation.Subscribers, selectedLPs: map[sim.LPID]bool{}}
	writer.buffer = bufio.NewWriterSize(options.Trace, 1<<16)
	writer.encoder = json.NewEncoder(writer.buffer)
	for _, name := range options.Services {
		service, err := s.findService(name)
		if err != nil {
			return nil, err
		}
		writer.selectedLPs[model.GetServiceLP(service)] = true
	}
	return writer, nil
}

func (w *traceWriter) includesLP(lp sim.LPID) bool {
	return len(w.selectedLPs) == 0 || w.selectedLPs[lp]
}

func (w *traceWriter) includesTime(now sim.Time) bool {
	return now >= sim.Time(w.options.From) && (w.options.Until == 0 || now < sim.Time(w.options.Until))
}

func (w *traceWriter) writeMessage(event sim.Event) error {
	line := messageLine{
		TimeMilliseconds: event.SendTime, Type: "message", Service: w.getLPName(event.Sender), Kind: model.GetMessageName(event.Kind),
		ReceiveMilliseconds: event.ReceiveTime, Payload: event.Payload,
	}
	var receivers []sim.LPID
	if event.Target.IsTopic() {
		receivers = w.subscribers[event.Target.Topic()]
	} else {
		receivers, line.Receiver = []sim.LPID{event.Target.LP()}, w.getLPName(event.Target.LP())
	}
	if w.includesTime(event.SendTime) && (w.includesLP(event.Sender) || slices.ContainsFunc(receivers, w.includesLP)) {
		line.ReceiverCount = len(receivers)
		return w.writeLine(line)
	}
	return nil
}

func (w *traceWriter) writeRecord(lp sim.LPID, record sim.Record) error {
	activity, isActivity := model.DecodeActivity(&record)
	if !isActivity || !w.includesTime(record.Time) || !w.includesLP(lp) {
		return nil
	}
	line := activityLine{record.Time, "transition", w.subject.newEvent(w.getLPName(lp), activity)}
	if activity.Kind.IsControllerAction() {
		line.Type = "action"
	}
	return w.writeLine(line)
}

func (w *traceWriter) writeLine(line any) error {
	w.lineCount++
	if err := w.encoder.Encode(line); err != nil || w.options.Speed == 0 {
		return err
	}
	return w.buffer.Flush() // A paced trace is read while it grows.
}

// getLPName follows the model's LP order: services, zones, the distributor.
func (w *traceWriter) getLPName(lp sim.LPID) string {
	fleet := w.subject.Fleet.Snapshot
	switch zone := int(lp) - len(fleet.Services); {
	case zone < 0:
		return fleet.Services[lp].Name
	case zone < len(fleet.Zones):
		return "zone:" + fleet.Zones[zone].Name
	}
	return "platform:distributor"
}
