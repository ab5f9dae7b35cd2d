package snapshot

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/testsupport"
)

func drawService(t *rapid.T, name string, slotCount, sampleCount int) Service {
	service := Service{Name: name, Slots: make([]Slot, slotCount)}
	service.CPU = make([]uint16, sampleCount*len(service.Slots))
	scale := rapid.SampledFrom([]uint16{1, 1, 100, CPUScale}).Draw(t, "scale")
	for slot := range service.Slots {
		first := rapid.IntRange(0, sampleCount-1).Draw(t, "first sample")
		last := sampleCount - 1 - rapid.IntRange(0, sampleCount-1-first).Draw(t, "samples after the last")
		service.Slots[slot] = Slot{Host{Name: fmt.Sprintf("%s%03d", name, slot), Capacity: spec.One}, first, last, 0, 0}
		lowest := rapid.Uint16Range(0, CPUScale/scale).Draw(t, "lowest value")
		for sample := first; sample <= last; sample++ {
			service.CPURow(sample)[slot] = scale * rapid.Uint16Range(lowest, CPUScale/scale).Draw(t, "value")
		}
	}
	return service
}

func TestPackingIsLossless(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fleet := Fleet{Zones: []Zone{{Name: "a"}}, Window: Window{
			StartUnixMilli: 60_000 * rapid.Int64Range(0, 5).Draw(t, "start minute"), Interval: spec.Minute,
			SampleCount: rapid.IntRange(1, 20).Draw(t, "sample count"),
		}}
		for _, name := range []string{"a", "b", "c"} {
			fleet.Services = append(fleet.Services, drawService(t, name, rapid.IntRange(1, 5).Draw(t, "slot count"), fleet.SampleCount))
		}
		built, err := New(fleet, nil)
		if err != nil {
			t.Fatal(err)
		}
		opened, err := OpenPacked(t.Context(), built.ID, &built.Manifest, built.FetchChunk)
		if err != nil {
			t.Fatal(err)
		}
		var raised CPUBlock
		for index, service := range fleet.Services {
			for sample := range fleet.SampleCount {
				expected := slices.Clone(service.CPURow(sample))
				if row := opened.ReadCPURow(index, sample); !slices.Equal(row, expected) {
					t.Fatalf("service %d, sample %d: got %v; expected %v", index, sample, row, expected)
				}
				for slot := range expected {
					if service.Slots[slot].IsMember(sample) {
						expected[slot] = max(expected[slot], 1)
					}
				}
				if opened.UnpackServingCPU(index, sample, &raised); !slices.Equal(raised.GetRow(sample), expected) {
					t.Fatalf("service %d, sample %d, serving CPU: got %v; expected %v", index, sample, raised.GetRow(sample), expected)
				}
			}
		}
	})
}

func TestStoredSummariesEqualComputedOnes(t *testing.T) {
	const slotCount, sampleCount = 2 * minSummarizedMemberCount, 12
	storedCount := 0
	rapid.Check(t, func(t *rapid.T) {
		// The first service has no record in the later blocks, where that of the second starts the chunk.
		early := Service{Name: "a", Slots: []Slot{{Host: Host{Name: "a", Capacity: spec.One}}}, CPU: make([]uint16, sampleCount)}
		large := drawService(t, "b", slotCount, sampleCount)
		large.Failures = []Failure{{3, large.Slots[3].FirstSample, large.Slots[3].LastSample}}
		built, err := New(Fleet{Zones: []Zone{{Name: "a"}}, Window: Window{Interval: spec.Minute, SampleCount: sampleCount}, Services: []Service{early, large}}, nil)
		if err != nil {
			t.Fatal(err)
		}
		var buffer CPUBlock
		for service := range built.Services {
			capacities := slices.Repeat([]uint32{256}, len(built.Services[service].Slots))
			actual, expected := make([]SampleSummary, sampleCount), make([]SampleSummary, sampleCount)
			built.SummarizeSamples(service, capacities, &buffer, actual)
			for index, block := range built.PackedCPU.blocks {
				built.UnpackServingCPU(service, block.start, &buffer)
				buffer.summarizeRows(capacities, expected[block.start:block.end])
				if readSummaries(built.PackedCPU.getRecord(service, index, nil), 0, 0, nil) {
					storedCount++
				}
			}
			if !slices.Equal(actual, expected) {
				t.Fatalf("service %d: got %v; expected %v", service, actual, expected)
			}
		}
	})
	if storedCount == 0 {
		t.Error("no record stored its summaries")
	}
}

// FuzzPackedChunk checks that a chunk that passes setChunk yields only values within their limits.
func FuzzPackedChunk(f *testing.F) {
	const slotCount, sampleCount = minSummarizedMemberCount, 2
	fleet := createOneHostSnapshot(f).Fleet
	service := &fleet.Services[0]
	service.Slots, service.CPU = nil, nil
	for slot := range slotCount {
		service.Slots = append(service.Slots, Slot{Host{Name: fmt.Sprintf("%03d", slot), Capacity: spec.One}, 0, sampleCount - 1, 0, 0})
		service.CPU = append(service.CPU, uint16(slot), uint16(slot%3))
	}
	built := testsupport.RequireValue(New(fleet, nil))
	f.Add(built.PackedCPU.getRecord(0, 0, nil))
	f.Fuzz(func(t *testing.T, chunk []byte) {
		if built.PackedCPU.setChunk(0, sampleBlock{0, sampleCount}, chunk) != nil {
			return
		}
		summaries := make([]SampleSummary, sampleCount)
		built.SummarizeSamples(0, slices.Repeat([]uint32{1}, slotCount), &CPUBlock{}, summaries)
		highest, first := slices.Max(built.PackedCPU.unpackService(0)), summaries[0]
		if highest > CPUScale || first.MeanCPU > CPUScale || first.Capacity > slotCount {
			t.Errorf("the highest sample is %d and the first summary is %+v", highest, first)
		}
	})
}

// The files in testdata hold the chunks that the last release of each format stored for one recording.
func TestEarlierFormatsOpenWithTheirIdentity(t *testing.T) {
	const recordingDigest = "c7febcc147d78ab5e82fe8cefa2c3a8868155f4d1e99f4770ca3425c4dcc6aad"
	for path, id := range map[string]string{
		"testdata/format1.json": "76bc123dac8915e8825d8fa877a7014b73b8575e9bebe18ef633fc1213d5752c",
		"testdata/format2.json": "439acf2d7fbe49a9b56cea658be637a585c32049098d4ca6347aeb8998e81112", // declares keys that are now built in
	} {
		var chunks map[string][]byte
		testsupport.RequireNoError(t, json.Unmarshal(testsupport.RequireValue(os.ReadFile(path)), &chunks))
		opened, err := Open(t.Context(), id, func(_ context.Context, digest string) ([]byte, error) { return chunks[digest], nil })
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, opened.VerifyTelemetry(t.Context()))
		testsupport.AssertEqual(t, "ID of the manifest encoded again", ComputeDigest(testsupport.RequireValue(json.Marshal(opened.Manifest))), id)
		upgraded := testsupport.RequireValue(opened.DeriveMix(Mix{}))
		reopened := testsupport.RequireValue(Open(t.Context(), upgraded.ID, upgraded.FetchChunk))
		testsupport.AssertEqual(t, "model version", reopened.Manifest.ModelVersion, ModelVersion)
		testsupport.AssertEqual(t, "has a new ID", reopened.ID != id, opened.Manifest.ModelVersion != ModelVersion)
		for _, actual := range []*Snapshot{opened, reopened, testsupport.RequireValue(New(opened.Fleet, nil))} {
			testsupport.AssertEqual(t, "CPU", actual.Services[0].CPU, []uint16{5000, 0, 4321, 17, 10000, 0, 1, 0})
			testsupport.AssertEqual(t, "recording digest", actual.RecordingDigest, recordingDigest)
			_, err := actual.Config.Resolve(actual.Services[0].Name, spec.Inferred{})
			testsupport.RequireNoError(t, err)
		}
	}
}
