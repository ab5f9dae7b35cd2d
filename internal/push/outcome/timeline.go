package outcome

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	// observationTime is how long after its completion a rollout is compared. It covers one daily cycle.
	observationTime = 24 * time.Hour
	// historyTime also covers the rollouts during the baseline of one that ran for a day and a half.
	historyTime = 3 * observationTime
)

// rollout is one that has started, with what has been derived from it.
type rollout struct {
	*plan.Rollout
	// sequence is that of its last event when it was read.
	sequence uint64
	// services holds the sorted names of those whose hosts it changes, and isActive those in which it has a key that is not inert.
	services []string
	isActive map[string]bool
	// effects and baselines are nil until they are needed. comparedRecording is the last one with which this monitor has compared it.
	effects           map[string]Effect
	baselines         map[string]*Baseline
	comparedRecording string
}

// getSpan returns the time in which hosts have changed or differed.
func (r *rollout) getSpan() Span {
	if r.Status.IsOpen() {
		return Span{r.StartedAt, time.Now().Add(observationTime)}
	}
	return Span{r.StartedAt, r.EndedAt}
}

// timeline holds, by service, the rollouts that may have altered it.
type timeline map[string][]*rollout

// readRollouts updates m.rollouts to the open ones and those with a recent event. Each is a read of its own, so that none delays the ledger.
func (m *Monitor) readRollouts(ctx context.Context, fleet *spec.FleetConfig) (timeline, error) {
	sequences := map[string]uint64{}
	err := m.Ledger.ReadLocal(func(view *ledger.View) error {
		for event := range view.ScanHistory("") {
			if time.Since(event.Time) > historyTime {
				break
			}
			if event.Rollout != "" && sequences[event.Rollout] == 0 && slices.Contains(transitionKinds, event.Kind) {
				sequences[event.Rollout] = event.Sequence
			}
		}
		for unfinished := range view.ScanUnfinishedRollouts() {
			sequences[unfinished.ID] = max(1, sequences[unfinished.ID])
		}
		return nil
	})
	rollouts, byService := map[string]*rollout{}, timeline{}
	for id, sequence := range sequences {
		read := m.rollouts[id]
		if err == nil && (read == nil || read.sequence != sequence) {
			read, err = m.readRollout(id, sequence, fleet)
		}
		if err != nil || ctx.Err() != nil {
			return nil, errors.Join(err, ctx.Err())
		}
		rollouts[id] = read
		for service := range read.isActive {
			byService[service] = append(byService[service], read)
		}
	}
	m.rollouts = rollouts
	return byService, err
}

var transitionKinds = []ledger.EventKind{ledger.EventStarted, ledger.EventCompleted, ledger.EventAborted, ledger.EventReversed, ledger.EventRevertFinished}

func (m *Monitor) readRollout(id string, sequence uint64, fleet *spec.FleetConfig) (*rollout, error) {
	read := &rollout{sequence: sequence, isActive: map[string]bool{}}
	return read, m.Ledger.ReadLocal(func(view *ledger.View) (err error) {
		if read.Rollout, err = records.ReadRollout(view, id); err != nil || read.StageCount == 0 && read.Status != plan.StatusForward && read.Status != plan.StatusComplete {
			return err
		}
		if read.Status == plan.StatusRevertQueued { // Its refusal leaves no event.
			read.Status = read.EndStatus
		}
		edits, err := records.ListEdits(view, id)
		for _, edited := range edits {
			if edited.Service == "" {
				continue
			}
			read.services = append(read.services, edited.Service)
			if slices.ContainsFunc(edited.Edits, func(edit records.Edit) bool { return !isInert(fleet, edit.Key) }) {
				read.isActive[edited.Service] = true
			}
		}
		return err
	})
}

func isInert(fleet *spec.FleetConfig, key string) bool {
	return !fleet.IsOpaque(key) && !spec.IsControllerKey(key) && len(fleet.ListAffectedKeys(key)) == 0
}

// selectWindow returns the time in which the completed rollout r answers for a service, and the other rollouts' spans, which do not count.
// The window ends at the start of the next one whose values have stayed.
func (t timeline) selectWindow(r *rollout, service string) (window Span, gaps []Span) {
	window = Span{r.EndedAt, r.EndedAt.Add(observationTime)}
	for _, other := range t[service] {
		if other == r {
			continue
		}
		isRetained := other.Status == plan.StatusComplete || other.Status == plan.StatusAborted
		if gaps = append(gaps, other.getSpan()); isRetained && other.EndedAt.After(r.EndedAt) && other.StartedAt.Before(window.End) {
			window.End = other.StartedAt
		}
	}
	return window, gaps
}

// listPredecessors returns the rollouts whose values a service has got between since and the completion of r, and has kept.
func (t timeline) listPredecessors(r *rollout, service string, since time.Time) []*rollout {
	return slices.DeleteFunc(slices.Clone(t[service]), func(other *rollout) bool {
		isRetained := other.Status == plan.StatusComplete || other.Status == plan.StatusAborted
		return other == r || !isRetained || other.EndedAt.After(r.EndedAt) || other.EndedAt.Before(since)
	})
}
