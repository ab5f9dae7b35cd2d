package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/kobaltline/twin/api/spec"
)

// meanPushChunkBytes is the expected size of a chunk of pushes before compression. Chunk boundaries depend on
// content, so the snapshots of successive stages share the chunks of the pushes that did not change.
const meanPushChunkBytes = 64 << 10

// StoredMix is the part of a manifest that describes the mix. A chunk holds pushes in JSON, one per line.
type StoredMix struct {
	PushChunks          []string                                       `json:"push_chunks,omitempty"`
	StageChunks         []string                                       `json:"stage_chunks,omitempty"`
	Controllers         map[spec.ControllerName]spec.ControllerProcess `json:"controllers,omitempty"`
	AcceptedControllers map[spec.ControllerName]spec.ControllerProcess `json:"accepted_controllers,omitempty"`
	LacksApproval       bool                                           `json:"lacks_approval,omitempty"`
}

// DeriveMix returns the snapshot of the same recording and fleet.yaml whose mix is exactly mix, without its secret
// values. The result pins the current model version, so the zero mix makes a snapshot of an earlier version usable
// under a new ID. It shares the receiver's memory. Its new chunks are its manifest, its base's manifest and the pushes.
func (s *Snapshot) DeriveMix(mix Mix) (*Snapshot, error) {
	manifest := s.Manifest
	manifest.ModelVersion, manifest.BaseID, manifest.PendingChanges, manifest.Mix = ModelVersion, "", nil, StoredMix{}
	derived := &Snapshot{Fleet: s.Fleet, givenControllers: s.givenControllers, newChunks: map[string][]byte{}, fetch: s.FetchChunk}
	// The upgraded controllers decide which of their settings are secret.
	derived.Manifest.Mix.Controllers = mix.Controllers
	derived.applyUpgrades()
	mix.Pushes, mix.Stage = derived.normalizePushes(mix.Pushes), derived.normalizePushes(mix.Stage)
	mix.Controllers, mix.AcceptedControllers = s.Config.RedactControllers(mix.Controllers), s.Config.RedactControllers(mix.AcceptedControllers)
	derived.setMix(mix)
	if err := derived.storeManifest(manifest); err != nil || len(mix.Pushes)+len(mix.Stage)+len(mix.Controllers) == 0 && !mix.LacksApproval {
		return derived, err
	}
	chunks := &chunkSet{chunks: derived.newChunks}
	pushChunks, pushErr := chunks.addPushes(mix.Pushes)
	stageChunks, stageErr := chunks.addPushes(mix.Stage)
	if err := cmp.Or(pushErr, stageErr); err != nil {
		return nil, fmt.Errorf("encode pushes: %w", err)
	}
	manifest.BaseID, manifest.Mix = derived.ID, StoredMix{pushChunks, stageChunks, maps.Clone(mix.Controllers), maps.Clone(mix.AcceptedControllers), mix.LacksApproval}
	return derived, derived.storeManifest(manifest)
}

// OpenDerived opens a snapshot whose base is the receiver, and shares the receiver's memory. The arguments are
// those of OpenPacked.
func (s *Snapshot) OpenDerived(ctx context.Context, id string, manifest *Manifest, fetchVerified FetchChunk) (*Snapshot, error) {
	if manifest.BaseID != s.ID || manifest.RecordingDigest != s.Manifest.RecordingDigest || manifest.ConfigChunk != s.Manifest.ConfigChunk {
		return nil, fmt.Errorf("snapshot %s is not derived from snapshot %s", id, s.ID)
	}
	derived := &Snapshot{Fleet: s.Fleet, givenControllers: s.givenControllers, fetch: fetchVerified}
	if err := derived.loadMix(ctx, manifest.Mix, fetchVerified); err != nil {
		return nil, fmt.Errorf("open snapshot %s: %w", id, err)
	}
	return derived, derived.setManifest(id, *manifest)
}

// normalizePushes returns a copy without secret values, and without the differences that no run can observe.
func (f *Fleet) normalizePushes(pushes []Push) (normalized []Push) {
	for _, push := range pushes {
		push.Zones = slices.Compact(slices.Sorted(slices.Values(push.Zones)))
		push.Hosts = slices.Compact(slices.Sorted(slices.Values(push.Hosts)))
		push.Edit, push.Previous = f.Config.RedactEdit(push.Edit), f.Config.RedactEdit(push.Previous)
		push.Baseline, push.LatestFix = f.Config.RedactEdit(push.Baseline), f.normalizePushes(push.LatestFix)
		if push.RemovedUnixMilli != 0 {
			push.RemovedUnixMilli = f.SampleTime(f.findSampleFrom(push.RemovedUnixMilli)).UnixMilli()
		}
		switch sample := f.findSampleFrom(push.AppliedUnixMilli); sample {
		case f.SampleCount:
			push.AppliedUnixMilli = 0
		case 0:
			push.AppliedUnixMilli, push.Previous = 1, spec.Edit{} // the same for all later recordings
		default:
			push.AppliedUnixMilli = f.SampleTime(sample).UnixMilli()
		}
		normalized = append(normalized, push)
	}
	return normalized
}

func (s *chunkSet) addPushes(pushes []Push) (digests []string, err error) {
	var content []byte
	for index := range pushes {
		line, err := json.Marshal(&pushes[index])
		if err != nil {
			return nil, err
		}
		content = append(append(content, line...), '\n')
		if xxhash.Sum64(line)%meanPushChunkBytes >= uint64(len(line)) && index < len(pushes)-1 {
			continue
		}
		digest, err := s.addContent(content)
		if err != nil {
			return nil, err
		}
		digests, content = append(digests, digest), content[:0]
	}
	return digests, nil
}

func fetchPushes(ctx context.Context, digests []string, fetch FetchChunk) ([]Push, error) {
	pushes := make([][]Push, len(digests))
	err := runInParallel(len(digests), fetchConcurrency, func(index int) error {
		return decodeChunk(ctx, fetch, digests[index], func(content []byte) error {
			for line := range bytes.Lines(content) {
				var push Push
				if err := json.Unmarshal(line, &push); err != nil {
					return err
				}
				pushes[index] = append(pushes[index], push)
			}
			return nil
		})
	})
	return slices.Concat(pushes...), err
}

func (f *Fleet) loadMix(ctx context.Context, stored StoredMix, fetch FetchChunk) error {
	pushes, pushErr := fetchPushes(ctx, stored.PushChunks, fetch)
	stage, stageErr := fetchPushes(ctx, stored.StageChunks, fetch)
	f.setMix(Mix{pushes, stage, stored.Controllers, stored.AcceptedControllers, stored.LacksApproval})
	return cmp.Or(pushErr, stageErr)
}

func (f *Fleet) setMix(mix Mix) {
	for index := range mix.Pushes {
		push := &mix.Pushes[index]
		push.IsHeld, push.Previous.IsHeld, push.Baseline.IsHeld = true, !push.Previous.IsEmpty(), !push.Baseline.IsEmpty()
	}
	f.Mix, f.stageIndex = mix, newPushIndex(mix.Stage, false)
	f.pushIndex, f.recordedIndex = newPushIndex(mix.Pushes, false), newPushIndex(mix.Pushes, true)
}

// applyUpgrades sets the fleet's controllers from givenControllers and the manifest.
func (s *Snapshot) applyUpgrades() {
	s.Config.Controllers, s.ControllerDigests = s.givenControllers, s.Manifest.ControllerDigests
	s.Config.ExecutableDigests = s.ControllerDigests
	if len(s.Manifest.Mix.Controllers) == 0 {
		return
	}
	s.Config.Controllers, s.ControllerDigests = map[spec.ControllerName]spec.ControllerProcess{}, map[spec.ControllerName]string{}
	maps.Copy(s.Config.Controllers, s.givenControllers)
	maps.Copy(s.ControllerDigests, s.Manifest.ControllerDigests)
	for name, process := range s.Manifest.Mix.Controllers {
		s.Config.Controllers[name], s.ControllerDigests[name] = process, process.Digest
		if process.IsStock() {
			delete(s.Config.Controllers, name)
			delete(s.ControllerDigests, name)
		}
	}
	s.Config.ExecutableDigests = s.ControllerDigests
}
