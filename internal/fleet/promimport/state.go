package promimport

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/telemetry"
)

// stateFileName is the file of a fleet directory in which an import leaves an importState for the next one.
const stateFileName = ".import-state.json"

// importState lets an import notice that the server has lost past samples. Some federated servers leave out an
// unhealthy store without a warning, so no single response shows that.
type importState struct {
	// Source is a digest of the options that select hosts.
	Source string `json:"source"`
	// LastSeen maps each host label or pod ID to the time of its last CPU sample, in Unix milliseconds.
	LastSeen map[string]int64 `json:"last_seen"`
}

func (r *recording) buildState() importState {
	options := r.server.options
	source := fmt.Sprintf("%q", []string{r.server.displayURL, options.Preset, fmt.Sprint(options.QualifiesNames), options.Selector, options.CPUQuery, options.HostLabel})
	if options.Preset == PresetKubernetes {
		source += " by pod ID" // A state with host labels as keys is not comparable.
	}
	if options.Interval != NewDefaultOptions().Interval {
		source += " every " + options.Interval.String() // A longer step can miss a short-lived host.
	}
	state := importState{snapshot.ComputeDigest([]byte(source)), map[string]int64{}}
	for hostLabel, source := range r.hosts.byLabel {
		lastSample := 0
		for _, series := range source.series {
			lastSample = max(lastSample, series.lastSample)
		}
		key := cmp.Or(source.podID, string(hostLabel))
		state.LastSeen[key] = max(state.LastSeen[key], r.server.window.SampleTime(lastSample).UnixMilli())
	}
	return state
}

func (r *recording) writeState(directory string) error {
	return snapshot.WriteFile(filepath.Join(directory, stateFileName), func(output io.Writer) error {
		return json.NewEncoder(output).Encode(r.buildState())
	})
}

// checkHostsRemain refuses a recording that lacks hosts which the previous import saw inside this window.
func (r *recording) checkHostsRemain() error {
	path := filepath.Join(r.server.options.OutputDirectory, stateFileName)
	var previous importState
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &previous)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return spec.Errorf(path, 0, "cannot read the state of the previous import: %v; delete the file", err)
	}
	current, window := r.buildState(), r.server.window
	var vanishedHosts []string
	for hostLabel, lastSeen := range previous.LastSeen {
		isInWindow := lastSeen >= window.StartUnixMilli+int64(telemetry.MaxInterval) && lastSeen <= window.EndTime().UnixMilli()
		if _, remains := current.LastSeen[hostLabel]; isInWindow && !remains {
			vanishedHosts = append(vanishedHosts, hostLabel)
		}
	}
	if len(vanishedHosts) == 0 || previous.Source != current.Source {
		return nil
	}
	slices.Sort(vanishedHosts)
	return r.server.checkWarnings("--cpu-query", []string{
		"hosts without samples, although the previous import found some in this window: " + telemetry.SummarizeNames(vanishedHosts),
	})
}
