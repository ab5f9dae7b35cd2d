package history

import (
	"context"

	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// controllerScript serves a stock controller from the binary of the worker that starts it.
const controllerScript = "#!/bin/sh\nexec /proc/$PPID/exe controller serve \"$1\"\n"

// Snapshot says how to generate an uploaded snapshot again.
type Snapshot struct {
	ID      string            `json:"id"`
	Options generator.Options `json:"options"`
	// HasProcessControllers runs the three stock controllers as child processes of the workers.
	HasProcessControllers bool `json:"process_controllers,omitempty"`
}

// Generate builds the snapshot. It ignores ID.
func (s Snapshot) Generate(ctx context.Context) (*snapshot.Snapshot, error) {
	if !s.HasProcessControllers {
		return generator.GenerateSnapshot(ctx, s.Options)
	}
	generated, err := generator.Generate(ctx, s.Options)
	if err != nil {
		return nil, err
	}
	executables := map[spec.ControllerName][]byte{}
	generated.Config.Controllers = map[spec.ControllerName]spec.ControllerProcess{}
	for name, codec := range map[spec.ControllerName]string{spec.Autoscaler: "protobuf", spec.Repair: "json", spec.Pusher: "protobuf"} {
		executables[name] = []byte(controllerScript)
		generated.Config.Controllers[name] = spec.ControllerProcess{Executable: "./controller", Args: []string{string(name)}, Codec: codec}
	}
	return snapshot.New(generated.Fleet, executables)
}
