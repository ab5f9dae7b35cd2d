package snapshot

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/testsupport"
)

func createOneHostSnapshot(t testing.TB) *Snapshot {
	built, err := New(Fleet{
		Window: Window{Interval: spec.Minute, SampleCount: 2}, Zones: []Zone{{Name: "a"}}, Calls: []Call{{Share: 1}},
		Services: []Service{{
			Name: "web", Slots: []Slot{{Host{Name: "web-1", Capacity: spec.One}, 0, 1, 4000, 0}}, Metrics: []MetricsPoint{{RequestsPerSecond: 5}},
			Failures: []Failure{{0, 1, 1}}, CPU: []uint16{5000, 0},
		}},
	}, nil)
	if err != nil {
		t.Fatal(err)
	}
	return built
}

func TestDecodeManifestRejectsOtherFormatVersions(t *testing.T) {
	built := createOneHostSnapshot(t)
	_, err := DecodeManifest(bytes.Replace(built.Chunks()[built.ID], []byte(`"format_version":3`), []byte(`"format_version":4`), 1))
	if err == nil || !strings.Contains(err.Error(), "format_version is 4") {
		t.Errorf("got error %v", err)
	}
}

func TestOpenRejectsCountsThatDifferFromTheManifest(t *testing.T) {
	built := createOneHostSnapshot(t)
	manifest := built.Manifest
	manifest.ServiceCount, manifest.Telemetry[0].ServiceCount = 2, 2
	if err := built.storeManifest(manifest); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(t.Context(), built.ID, built.FetchChunk); err == nil || !strings.Contains(err.Error(), "the manifest lists") {
		t.Errorf("got error %v", err)
	}
}

// FuzzOpen gives Open arbitrary content with correct digests. What it accepts must be a valid fleet.
func FuzzOpen(f *testing.F) {
	seed := createOneHostSnapshot(f)
	hosts, calls, membership := encodeHosts(seed.Services), encodeCalls(seed.Calls), encodeMembership(seed.Services)
	f.Add(seed.Chunks()[seed.ID], seed.encodeIndex(false), hosts, calls, membership, seed.Chunks()[seed.Manifest.Telemetry[0].BlockChunks[0]])
	first := seed.Manifest
	first.FormatVersion, first.TopologyChunks = deltaFormatVersion, first.Telemetry[0].TopologyChunks
	f.Add(testsupport.RequireValue(json.Marshal(first)), seed.encodeIndex(true), seed.encodeIndex(true), calls, membership,
		encodeDeltas(seed.Services, sampleBlock{0, 2}))
	f.Fuzz(func(t *testing.T, manifestChunk, index, hosts, calls, membership, telemetry []byte) {
		manifest, err := DecodeManifest(manifestChunk)
		if err != nil {
			return
		}
		chunks := &chunkSet{chunks: map[string][]byte{}}
		firstRange := &manifest.Telemetry[0]
		for digest, content := range map[*string][]byte{
			&manifest.HostsChunk: hosts, &manifest.CallsChunk: calls, &manifest.MembershipChunk: membership,
			&manifest.IndexChunk: index, &firstRange.HostsChunk: hosts, &firstRange.CallsChunk: calls, &firstRange.MembershipChunk: membership,
			&manifest.ConfigChunk: json.RawMessage("{}"), &manifest.Telemetry[0].BlockChunks[0]: telemetry,
		} {
			if *digest, err = chunks.addContent(content); err != nil {
				t.Fatal(err)
			}
		}
		if manifest.FormatVersion != deltaFormatVersion {
			manifest.Telemetry[0].BlockChunks[0] = chunks.addChunk(telemetry)
		}
		stored := &Snapshot{newChunks: chunks.chunks}
		if err := stored.storeManifest(*manifest); err != nil {
			t.Fatal(err)
		}
		if opened, err := Open(t.Context(), stored.ID, stored.FetchChunk); err == nil && opened.validate() != nil {
			t.Errorf("Open accepted an invalid fleet: %v", opened.validate())
		}
	})
}
