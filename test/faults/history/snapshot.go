package history

import (
	"context"
	"fmt"
	"maps"
	"strings"

	"al.essio.dev/pkg/shellescape"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// Snapshot says how to generate an uploaded snapshot again.
type Snapshot struct {
	ID      string            `json:"id"`
	Options generator.Options `json:"options"`
	// BaseID and Mix describe a snapshot that the cluster derived, in place of the other fields.
	BaseID string       `json:"base_id,omitempty"`
	Mix    snapshot.Mix `json:"mix,omitzero"`
	// ControllerPath is the workers' twin binary, if the three stock controllers run as their child processes.
	ControllerPath string `json:"controller_path,omitempty"`
	// AgedKeyCount is the number of results of FormatAgedKey that the fleet declares as inert.
	AgedKeyCount int `json:"aged_key_count,omitempty"`
}

// Generate builds the snapshot. It ignores ID.
func (s Snapshot) Generate(ctx context.Context) (*snapshot.Snapshot, error) {
	if s.ControllerPath == "" && s.AgedKeyCount == 0 {
		return generator.GenerateSnapshot(ctx, s.Options)
	}
	generated, err := generator.Generate(ctx, s.Options)
	if err != nil {
		return nil, err
	}
	generated.Config.Keys = maps.Clone(generated.Config.Keys)
	for index := range s.AgedKeyCount {
		generated.Config.Keys[FormatAgedKey(index)] = spec.ApplicationKey{Inert: true}
	}
	if s.ControllerPath == "" {
		return snapshot.New(generated.Fleet, nil)
	}
	executables := map[spec.ControllerName][]byte{}
	generated.Config.Controllers = map[spec.ControllerName]spec.ControllerProcess{}
	for name, codec := range map[spec.ControllerName]string{spec.Autoscaler: "protobuf", spec.Repair: "json", spec.Pusher: "protobuf"} {
		executables[name] = fmt.Appendf(nil, "#!/bin/sh\nexec %s controller serve \"$1\"\n", shellescape.Quote(s.ControllerPath))
		generated.Config.Controllers[name] = spec.ControllerProcess{Executable: "./controller", Args: []string{string(name)}, Codec: codec}
	}
	return snapshot.New(generated.Fleet, executables)
}

// FormatAgedKey returns a key to which a change of the ageing load may give the value of its UniqueKey.
func FormatAgedKey(index int) string { return fmt.Sprint(UniqueKey, "_", index) }

// HasUniqueValues reports whether key is UniqueKey or a result of FormatAgedKey.
func HasUniqueValues(key string) bool { return strings.HasPrefix(key, UniqueKey) }
