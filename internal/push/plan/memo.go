package plan

import (
	"slices"

	"github.com/kobaltline/twin/internal/push/revision"
)

// memoizedCopyCount covers the zones of a service, or its open rollouts.
const memoizedCopyCount = 4

// copyMemo holds recent results of revision.Config.CopyPaths. The hosts of a service mostly pass the same slices, and then share
// the result's time and memory. The zero value is empty.
type copyMemo struct {
	entries   [memoizedCopyCount]copyEntry
	nextIndex int
}

type copyEntry struct {
	config, origin, result revision.Config
	paths                  revision.Paths
}

// isSameSlice compares the identity of immutable slices.
func isSameSlice[Element any](a, b []Element) bool {
	return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0])
}

func (m *copyMemo) copyPaths(config, origin revision.Config, paths revision.Paths) revision.Config {
	for index := range m.entries {
		if entry := &m.entries[index]; isSameSlice(entry.config, config) && isSameSlice(entry.origin, origin) && isSameSlice(entry.paths, paths) {
			return entry.result
		}
	}
	result := config.CopyPaths(origin, paths)
	m.entries[m.nextIndex], m.nextIndex = copyEntry{config, origin, result, paths}, (m.nextIndex+1)%memoizedCopyCount
	return result
}

// valuesMemo is copyMemo for revision.Config.ListValues.
type valuesMemo struct {
	configs   [memoizedCopyCount]revision.Config
	results   [memoizedCopyCount]revision.Values
	nextIndex int
}

func (m *valuesMemo) listValues(config revision.Config) revision.Values {
	for index := range m.configs {
		if isSameSlice(m.configs[index], config) {
			return m.results[index]
		}
	}
	values := slices.Clip(config.ListValues())
	m.configs[m.nextIndex], m.results[m.nextIndex], m.nextIndex = config, values, (m.nextIndex+1)%memoizedCopyCount
	return values
}

// writeMemo holds a result of computeWrite, and its inputs apart from the hostView.
type writeMemo struct {
	write     *Write
	staging   lock
	recording *Recording
	halts     []Halt
}

// planWrite is computeWrite with an immutable result. One host's report makes a summary visit all hosts of its service again,
// and the gate plans each write of a stage several times.
func (s *State) planWrite(view *hostView, staging *lock) *Write {
	memo, inputs := &view.pending, writeMemo{recording: s.recording, halts: s.halts}
	if staging != nil {
		memo, inputs.staging = &view.staged, *staging
	}
	if memo.staging != inputs.staging || memo.recording != s.recording || !isSameSlice(memo.halts, s.halts) {
		inputs.write = s.computeWrite(view, staging)
		*memo = inputs
	}
	return memo.write
}
