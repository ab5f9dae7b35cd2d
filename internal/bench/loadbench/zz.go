package loadbench

import (
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

func DrawBurst(seed uint64, fleet *snapshot.Fleet) (kinds []string, changes []spec.Change) {
	w := newWorkload(seed, Mix{FleetWide: 0.1, Hub: 0.15, Harmful: 0.15, WideHarmful: 0.05}, fleet, 20)
	for _, s := range w.drawSubmissions(20) {
		kinds, changes = append(kinds, string(s.kind)), append(changes, s.change)
	}
	return
}
