package snapshot

import (
	"fmt"
	"maps"
	"reflect"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// PinControllers reads the executables that the change in the file at changePath names, and sets their
// digests in change. It returns their chunks by digest.
func PinControllers(changePath string, change *spec.Change) (map[string][]byte, error) {
	executables, err := ReadExecutables(changePath, change.Controllers)
	if err != nil {
		return nil, err
	}
	chunks := &chunkSet{chunks: map[string][]byte{}}
	for name, process := range change.Controllers {
		process.Digest, err = chunks.addContent(executables[name])
		if err != nil {
			return nil, fmt.Errorf("encode executable of controller %q: %w", name, err)
		}
		change.Controllers[name] = process
	}
	return chunks.chunks, nil
}

// AddChunks makes further chunks available through FetchChunk of a snapshot from New or Build.
func (s *Snapshot) AddChunks(chunks map[string][]byte) { maps.Copy(s.newChunks, chunks) }

// GetController returns a controller's process with its digest, or the zero value for the stock controller.
func (f *Fleet) GetController(name spec.ControllerName) spec.ControllerProcess {
	process := f.Config.Controllers[name]
	process.Digest = f.ControllerDigests[name]
	return process
}

// ListReplacedControllers returns the controllers whose executable or declaration differs from that in previous.
func (s *Snapshot) ListReplacedControllers(previous *Snapshot) (names []spec.ControllerName) {
	for _, name := range []spec.ControllerName{spec.Autoscaler, spec.Repair, spec.Pusher} {
		before, after := previous.GetController(name), s.GetController(name)
		before.Executable, after.Executable = "", "" // Only the content of an executable counts.
		if !reflect.DeepEqual(before, after) {
			names = append(names, name)
		}
	}
	return names
}
