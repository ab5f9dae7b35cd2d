package snapshot

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

func createOneHostSnapshot(t testing.TB) *Snapshot {
	built, err := New(Fleet{
		Window: Window{Interval: spec.Minute, SampleCount: 2}, Zones: []Zone{{Name: "a"}}, Calls: []Call{{Share: 1}},
		Services: []Service{{
			Name: "web", Slots: []Slot{{Host{Name: "web-1", Capacity: spec.One}, 0, 1}}, Failures: []Failure{{0, 1, 1}}, CPU: []uint16{5000, 0},
		}},
	}, nil)
	if err != nil {
		t.Fatal(err)
	}
	return built
}

func TestDecodeManifestRejectsOtherFormatVersions(t *testing.T) {
	built := createOneHostSnapshot(t)
	_, err := DecodeManifest(bytes.Replace(built.Chunks()[built.ID], []byte(`"format_version":2`), []byte(`"format_version":3`), 1))
	if err == nil || !strings.Contains(err.Error(), "format_version is 3") {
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
	f.Add(seed.Chunks()[seed.ID], seed.encodeHosts(), seed.encodeCalls(), seed.encodeMembership(), seed.Chunks()[seed.Manifest.Telemetry[0].BlockChunks[0]])
	f.Add(bytes.Replace(seed.Chunks()[seed.ID], []byte(`"format_version":2`), []byte(`"format_version":1`), 1),
		seed.encodeHosts(), seed.encodeCalls(), seed.encodeMembership(), encodeDeltas(seed.Services, sampleBlock{0, 2}))
	f.Fuzz(func(t *testing.T, manifestChunk, hosts, calls, membership, telemetry []byte) {
		manifest, err := DecodeManifest(manifestChunk)
		if err != nil {
			return
		}
		chunks := &chunkSet{chunks: map[string][]byte{}}
		for digest, content := range map[*string][]byte{
			&manifest.HostsChunk: hosts, &manifest.CallsChunk: calls, &manifest.MembershipChunk: membership,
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
