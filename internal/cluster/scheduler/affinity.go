package scheduler

import (
	"encoding/json"
	"maps"

	"github.com/cespare/xxhash/v2"

	"github.com/kobaltline/twin/api/spec"
)

// The worker of a verdict stores its pairs. A later change that probably has the same runs, such as the next version of
// a service, first goes to that worker. Only the worker compares the keys of the runs, so a wrong guess costs a round trip.

const (
	// maxAffinityCount bounds the remembered verdicts to those of about 2,500 changes.
	maxAffinityCount = 1 << 18
	// maxShapedChangeBytes bounds the time for which a change is decoded under the scheduler's lock.
	maxShapedChangeBytes = 256 << 10
	// maxLookupsPerCore bounds the short attempts of a worker that gets a look-up.
	maxLookupsPerCore = 32
)

// changeShape holds the fields of a change's JSON that usually determine its runs.
type changeShape struct {
	Services         json.RawMessage            `json:"services,omitempty"`
	Zones            json.RawMessage            `json:"zones,omitempty"`
	Set              map[string]json.RawMessage `json:"set,omitempty"`
	Multiply         map[string]json.RawMessage `json:"multiply,omitempty"`
	Edits            []changeShape              `json:"edits,omitempty"`
	Controllers      json.RawMessage            `json:"controllers,omitempty"`
	Envelope         json.RawMessage            `json:"envelope,omitempty"`
	ServiceEnvelopes json.RawMessage            `json:"service_envelopes,omitempty"`
	Rollout          json.RawMessage            `json:"rollout,omitempty"`
}

func (c *changeShape) removeApplicationKeys() {
	for _, values := range [...]map[string]json.RawMessage{c.Set, c.Multiply} {
		maps.DeleteFunc(values, func(key string, _ json.RawMessage) bool { return !spec.IsBuiltInKey(key) })
	}
	for index := range c.Edits {
		c.Edits[index].removeApplicationKeys()
	}
}

// listShapes returns the shape of a change with its stages, and without them: a deployed scenario has none.
func listShapes(input *Input) (shapes []uint64) {
	var shape changeShape
	if len(input.ChangeJSON) > maxShapedChangeBytes || json.Unmarshal(input.ChangeJSON, &shape) != nil {
		return nil
	}
	shape.removeApplicationKeys()
	for _, stages := range [...]json.RawMessage{shape.Rollout, json.RawMessage("0")} {
		shape.Rollout = stages
		encoded, _ := json.Marshal(shape) // Decoded JSON always encodes.
		shapes = append(shapes, xxhash.Sum64(append(encoded, input.getRecordingID()...)))
	}
	return shapes
}

// setAffinity takes a new task for a verdict, and the result of listShapes.
func (s *Scheduler) setAffinity(t *task, shapes []uint64) {
	if t.reuse == nil {
		return
	}
	for _, shape := range shapes {
		key := shape ^ xxhash.Sum64String(t.scenario.Digest)
		t.affinityKeys = append(t.affinityKeys, key)
		if previous, isKnown := s.affinities.Get(key); isKnown && t.previousWorker == nil {
			t.previousWorker = previous
		}
	}
}

// recordAffinity follows a verdict of w.
func (s *Scheduler) recordAffinity(t *task, w *worker) {
	for _, key := range t.affinityKeys {
		s.affinities.Add(key, w)
	}
}

// placeLookup assigns the first attempt of t to the worker that may have its pairs, if that has room.
func (p *placement) placeLookup(t *task) bool {
	w := t.previousWorker
	if w == nil || t.startCount > 0 || !w.takesTasks() || !p.mayExecute(t, w) ||
		w.attemptCounts[p.level][shortUsage] >= maxLookupsPerCore*w.countCores() {
		return false
	}
	// A holder with room would get the task anyway, and then needs no second attempt if it lacks the pairs.
	if t.isDifferential() && w.controls[t.control] && w.hasCapacity(p.level, shortUsage) {
		t.previousWorker = nil
	}
	return p.assignTask(t, w)
}
