package loadbench

import (
	"context"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// moveAfterLatestRecording postpones the generated recording by whole days until it is the cluster's latest, which
// alone is prewarmed. It does not move the recording into the present day.
func (b *benchmark) moveAfterLatestRecording(ctx context.Context) error {
	const day = 24 * time.Hour
	latest, err := b.operator.GetSnapshot(ctx, "latest")
	if api.HasCode(err, api.CodeNotFound) {
		return nil
	}
	for b.Fleet.End.Before(latest.RecordingEnd) && time.Since(b.Fleet.End) > 2*day {
		b.Fleet.End = b.Fleet.End.Add(day)
	}
	b.hasLaterRecording = b.Fleet.End.Before(latest.RecordingEnd)
	if b.hasLaterRecording && b.SnapshotID == "" {
		b.Logf("the cluster has a later recording, so it does not prewarm the generated snapshots")
	}
	return err
}

// advanceSnapshot stores the next window of the generated recording, and submits on it from now on.
func (b *benchmark) advanceSnapshot(ctx context.Context) error {
	source, err := b.obtainSnapshot(ctx)
	if err != nil {
		return err
	}
	if b.workload == nil {
		b.workload = newWorkload(b.Seed, b.Mix, &source.Fleet, b.SubmitterCount)
	}
	b.snapshotID.Store(new(source.ID))
	return nil
}

func (b *benchmark) obtainSnapshot(ctx context.Context) (*snapshot.Snapshot, error) {
	if b.SnapshotID != "" {
		b.loadStart = time.Now()
		stored, err := b.operator.GetSnapshot(ctx, b.SnapshotID)
		if err != nil {
			return nil, err
		}
		return snapshot.OpenTopology(ctx, stored.ID, b.operator.FetchChunk)
	}
	b.Fleet.End = b.Fleet.End.Add(slideStep)
	source, err := b.generateSnapshot(ctx)
	if err == nil {
		if b.Mode == ModeBurst && b.BurstPeriod > 0 {
			sleepUntil(ctx, time.Now().Add(b.BurstPeriod-time.Duration(time.Now().UnixNano())%b.BurstPeriod))
		}
		b.Logf("uploading snapshot %s", source.ID)
		b.loadStart = time.Now()
		var upload api.SnapshotUpload
		upload, err = b.operator.UploadWarmSnapshot(ctx, source, b.MaxWarming)
		b.report.WarmingSeconds = append(b.report.WarmingSeconds, upload.WarmingSeconds)
	}
	return source, err
}

func (b *benchmark) generateSnapshot(ctx context.Context) (*snapshot.Snapshot, error) {
	if b.ControllersPath == "" {
		return generator.GenerateSnapshot(ctx, b.Fleet)
	}
	controllers, err := spec.LoadControllers(b.ControllersPath)
	if err != nil {
		return nil, err
	}
	executables, err := snapshot.ReadExecutables(b.ControllersPath, controllers)
	if err != nil {
		return nil, err
	}
	fleet, err := generator.Generate(ctx, b.Fleet)
	if err != nil {
		return nil, err
	}
	fleet.Config.Controllers = controllers
	return snapshot.New(fleet.Fleet, executables)
}
