package snapshot_test

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/spill"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

var testEnd = time.Date(2026, time.January, 5, 4, 2, 0, 0, time.UTC)

func generateFleet(t testing.TB, hostCount int, end time.Time) *generator.Fleet {
	fleet, err := generator.Generate(t.Context(), generator.Options{
		HostCount: hostCount, ServiceCount: hostCount * 3 / 40, CallCount: hostCount * 3 / 2, Seed: 1, End: end,
	})
	testsupport.RequireNoError(t, err)
	return fleet
}

func generateSnapshot(t testing.TB, hostCount int, end time.Time) *snapshot.Snapshot {
	built, err := snapshot.New(generateFleet(t, hostCount, end).Fleet, nil)
	testsupport.RequireNoError(t, err)
	return built
}

func TestOpenReturnsWhatNewStored(t *testing.T) {
	fleet := generateFleet(t, 4000, testEnd).Fleet
	const boundaryName = "a-1397" // Its hash ends a service range.
	fleet.Services[0].Name = boundaryName
	built := testsupport.RequireValue(snapshot.New(fleet, nil))
	if len(built.Manifest.Telemetry) < 2 {
		t.Fatalf("the test needs several service ranges; got %d", len(built.Manifest.Telemetry))
	}
	opened, err := snapshot.Open(t.Context(), built.ID, built.FetchChunk)
	testsupport.RequireNoError(t, err)
	testsupport.AssertEqual(t, "fleet", opened.Fleet, built.Fleet)
	testsupport.AssertEqual(t, "recording digest", opened.RecordingDigest, built.RecordingDigest)
	referenced := slices.Sorted(slices.Values(append(opened.Manifest.ChunkDigests(), opened.ID)))
	testsupport.AssertEqual(t, "chunks", referenced, slices.Sorted(maps.Keys(built.Chunks())))
}

// measureUpload returns the size of a snapshot, and of its chunks that stored lacks.
func measureUpload(stored, uploaded *snapshot.Snapshot) (totalBytes, newBytes int) {
	for digest, chunk := range uploaded.Chunks() {
		if totalBytes += len(chunk); stored.Chunks()[digest] == nil {
			newBytes += len(chunk)
		}
	}
	return totalBytes, newBytes
}

func TestSlideWithNewHostUploadsUnderTenPercent(t *testing.T) {
	later := generateFleet(t, 2000, testEnd.Add(15*time.Minute)).Fleet
	service := &later.Services[0]
	var cpu []uint16
	for sample := range later.SampleCount {
		cpu = append(append(cpu, service.CPURow(sample)...), 0)
	}
	joined := snapshot.Slot{Host: snapshot.Host{Name: "zz-new", Capacity: spec.One}, FirstSample: 710, LastSample: 719}
	service.CPU, service.Slots = cpu, append(service.Slots, joined)
	slid, err := snapshot.New(later, nil)
	testsupport.RequireNoError(t, err)
	if totalBytes, newBytes := measureUpload(generateSnapshot(t, 2000, testEnd), slid); newBytes*10 >= totalBytes {
		t.Errorf("%d of %d bytes are new; expected under 10%%", newBytes, totalBytes)
	}
}

func createTinySnapshot(t testing.TB) *snapshot.Snapshot {
	return snapshottest.New(t, snapshottest.Fleet{Services: []snapshottest.Service{{Name: "web", HostCount: 3, CPU: 0.4}}})
}

func TestOpenDetectsCorruptionOfEveryChunk(t *testing.T) {
	built := createTinySnapshot(t)
	for corruptDigest := range built.Chunks() {
		_, err := snapshot.Open(t.Context(), built.ID, func(_ context.Context, digest string) ([]byte, error) {
			chunk := slices.Clone(built.Chunks()[digest])
			if digest == corruptDigest {
				chunk[len(chunk)/2] ^= 1
			}
			return chunk, nil
		})
		if err == nil || !strings.Contains(err.Error(), corruptDigest+" is corrupt") {
			t.Errorf("corrupt chunk %s gave error %v", corruptDigest, err)
		}
	}
}

func TestNewRejectsBrokenInvariants(t *testing.T) {
	for expected, modify := range map[string]func(*snapshot.Fleet){
		"CPU sample 10001":       func(f *snapshot.Fleet) { f.Services[0].CPU[5] = snapshot.CPUScale + 1 },
		"outside its membership": func(f *snapshot.Fleet) { f.Services[0].Slots[0].FirstSample = 1 },
		"zone index 9":           func(f *snapshot.Fleet) { f.Services[0].Slots[0].Zone = 9 },
		"not sorted by name":     func(f *snapshot.Fleet) { slices.Reverse(f.Services[0].Slots) },
		"out of range":           func(f *snapshot.Fleet) { f.Calls = []snapshot.Call{{Callee: 1}} },
		"membership of its slot": func(f *snapshot.Fleet) { f.Services[0].Failures = []snapshot.Failure{{LastSample: 720}} },
	} {
		fleet := createTinySnapshot(t).Fleet
		modify(&fleet)
		if _, err := snapshot.New(fleet, nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v; expected %q", err, expected)
		}
	}
}

func TestCheckNotInFuture(t *testing.T) {
	window := createTinySnapshot(t).Window
	testsupport.RequireNoError(t, window.CheckNotInFuture(window.EndTime().Add(-time.Minute)))
	if window.CheckNotInFuture(window.EndTime().Add(-2*time.Minute)) == nil {
		t.Error("a recording that ends in two minutes was accepted")
	}
}

func BenchmarkBuild(b *testing.B) {
	fleet := generateFleet(b, 41_000, testEnd)
	for _, fileName := range snapshot.TelemetryFileNames {
		b.Run(fileName, func(b *testing.B) {
			directory := b.TempDir()
			testsupport.RequireNoError(b, fleet.WriteDirectory(b.Context(), directory, fileName))
			for b.Loop() {
				_, coverage, err := snapshot.Build(b.Context(), directory)
				testsupport.RequireNoError(b, err)
				b.ReportMetric(float64(coverage.RowCount), "rows")
			}
		})
	}
}

func BenchmarkOpen(b *testing.B) {
	for _, hostCount := range []int{40_000, 400_000} {
		b.Run(fmt.Sprint("hosts=", hostCount), func(b *testing.B) {
			built := generateSnapshot(b, hostCount, testEnd)
			totalBytes, newBytes := measureUpload(generateSnapshot(b, hostCount, testEnd.Add(-15*time.Minute)), built)
			for b.Loop() {
				_, err := snapshot.Open(b.Context(), built.ID, built.FetchChunk)
				testsupport.RequireNoError(b, err)
			}
			b.ReportMetric(float64(totalBytes)/1e6, "stored-MB")
			b.ReportMetric(float64(len(built.Chunks())), "chunks")
			b.ReportMetric(100*float64(newBytes)/float64(totalBytes), "slide-%")
		})
	}
}

func TestSpilledSnapshotHasEqualSamplesAndRetainsNoChunk(t *testing.T) {
	fleet := generateFleet(t, 2000, testEnd).Fleet
	fleet.Services[0].Name = "a-1397" // Its hash ends a service range.
	late := &fleet.Services[2]        // It has no record in the first time blocks.
	late.Failures = nil
	clear(late.CPU[:100*len(late.Slots)])
	for slot := range late.Slots {
		late.Slots[slot].FirstSample, late.Slots[slot].LastSample = 100, fleet.SampleCount-1
	}
	built := testsupport.RequireValue(snapshot.New(fleet, nil))
	file := spill.NewFile(t.TempDir(), slog.Default())
	spilled := testsupport.RequireValue(snapshot.OpenSpilled(t.Context(), built.ID, &built.Manifest, built.FetchChunk, file))
	for _, chunk := range built.Chunks() {
		clear(chunk)
	}
	for service := range built.Services {
		for sample := 0; sample < built.SampleCount; sample += 7 {
			if !slices.Equal(spilled.ReadCPURow(service, sample), built.Services[service].CPURow(sample)) {
				t.Fatalf("service %d has other values at sample %d", service, sample)
			}
		}
	}
}
