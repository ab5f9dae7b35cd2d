package loadbench

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
)

// VersionReport describes one submission of ModeVersions.
type VersionReport struct {
	Service     string         `json:"service"`
	Kind        Kind           `json:"kind"`
	WaitSeconds float64        `json:"wait_seconds"`
	CPUSeconds  float64        `json:"cpu_seconds"`
	Envelope    *spec.Envelope `json:"envelope,omitempty"`
	// Digest covers the fitted change and its verdicts.
	Digest string `json:"digest"`
}

func (b *benchmark) runVersions(ctx context.Context) error {
	err := b.runSerial(ctx, (*workload).drawFirstVersions)
	for _, o := range b.outcomes {
		b.report.Versions = append(b.report.Versions, VersionReport{
			o.change.Services.Names[0], o.kind, o.wait.Seconds(), o.result.CPUSeconds, o.result.Envelope, computeResultDigest(o.result),
		})
	}
	return err
}

// drawFirstVersions returns versions of up to count different services, of which the share Mix.Hub are hubs.
func (w *workload) drawFirstVersions(count int) (submissions []submission) {
	hubs := slices.Compact(slices.Sorted(slices.Values(w.hubs)))
	w.random.Shuffle(len(hubs), func(a, b int) { hubs[a], hubs[b] = hubs[b], hubs[a] })
	hubs = hubs[:min(len(hubs), int(w.mix.Hub*float64(count)+0.5))]
	others := slices.DeleteFunc(slices.Clone(w.services), func(service string) bool { return slices.Contains(hubs, service) })
	services := slices.Concat(hubs, others[:min(len(others), count-len(hubs))])
	for _, index := range w.random.Perm(len(services)) {
		edit := spec.Edit{Set: spec.Settings{"image": spec.Value(fmt.Sprintf("build-%08x", w.random.Uint32()))}}
		next := submission{kind: KindOpaque, change: *spec.NewChange(spec.ServiceSet{Names: []string{services[index]}}, edit)}
		if index < len(hubs) {
			next.kind = KindHub
		}
		submissions = append(submissions, next)
	}
	return submissions
}

func computeResultDigest(result api.Rehearsal) string {
	encoded := []byte(result.Change)
	for _, saved := range result.Verdicts {
		canonical, _ := json.Marshal(saved.Verdict) // Decoded JSON always encodes.
		encoded = append(encoded, canonical...)
	}
	return fmt.Sprintf("%.5x", sha256.Sum256(encoded))
}
