package dispatch

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	// warmingCallDuration bounds the wait of one request, and so the time for which its client exceeds its own limit.
	warmingCallDuration = time.Second
	warmingPollInterval = 20 * time.Millisecond
)

// WarmSnapshot makes the workers load an uploaded recording and execute its shared controls, while rehearsals use the current one.
func (d *Dispatcher) WarmSnapshot(ctx context.Context, id string) (status api.WarmingStatus, err error) {
	isStarted := false
	poll := func() {
		status.Finished = readScheduler(d, func(s *scheduler.Scheduler) (isFinished bool) {
			isStarted, isFinished = s.PollWarming(time.Now(), id)
			return isFinished
		})
	}
	if poll(); !isStarted {
		isStarted, err = d.startWarming(ctx, id)
	}
	for deadline := time.Now().Add(warmingCallDuration); err == nil && isStarted && !status.Finished && time.Now().Before(deadline); {
		time.Sleep(warmingPollInterval)
		poll()
	}
	// A later upload has replaced the warming, or there is no use for one.
	status.Finished = status.Finished || !isStarted
	return status, err
}

// startWarming reports false unless the recording only continues the current one. Any other must be current at once.
func (d *Dispatcher) startWarming(ctx context.Context, id string) (isStarted bool, err error) {
	next, err := d.catalog.GetTopology(ctx, id)
	if err != nil {
		return false, err
	}
	current, err := d.catalog.PinCommitted(ctx)
	if err != nil || !continuesRecording(next, current.Snapshot) {
		return false, nil //nolint:nilerr // Without a usable current recording, no rehearsal could run meanwhile.
	}
	if err := d.catalog.VerifyTelemetry(ctx, id); err != nil {
		return false, err
	}
	// The first rehearsals start from these logs, and repeat only the services whose pushes the recording now reflects.
	derived, err := next.DeriveMix(current.Mix)
	if err != nil {
		return false, err
	}
	for digest, chunk := range derived.Chunks() {
		if err := d.blobs.Put(digest, chunk); err != nil {
			return false, err
		}
	}
	return true, d.startControls(derived, (*scheduler.Scheduler).StartWarming)
}

// startControls passes target and the policy's scenarios to start.
func (d *Dispatcher) startControls(target *snapshot.Snapshot, start func(*scheduler.Scheduler, time.Time, scheduler.Input, []scheduler.Scenario)) error {
	return d.ledger.ReadLocal(func(view *ledger.View) error {
		policy, err := d.ledger.ReadPolicy(view)
		if err != nil {
			return err
		}
		var scenarios []scheduler.Scenario
		for _, required := range policy.Required {
			scenarios = append(scenarios, required.Scenario)
		}
		d.updateScheduler(func(now time.Time) { start(d.scheduler, now, NewInput(target), scenarios) })
		return nil
	})
}

// continuesRecording reports whether next is a later recording than that of current, with the same config and services.
func continuesRecording(next, current *snapshot.Snapshot) bool {
	return next.Manifest.BaseID == "" && next.Manifest.ModelVersion == snapshot.ModelVersion && next.EndTime().After(current.EndTime()) &&
		next.Manifest.ConfigChunk == current.Manifest.ConfigChunk && maps.Equal(next.Manifest.ControllerDigests, current.Manifest.ControllerDigests) &&
		slices.Equal(next.ServiceNames(), current.ServiceNames())
}

// StartDownloads makes the workers download the chunks of snapshot id as they are uploaded.
func (d *Dispatcher) StartDownloads(id string) {
	d.updateScheduler(func(time.Time) { d.scheduler.StartDownloads(id) })
}
