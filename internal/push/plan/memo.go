package plan

import "github.com/kobaltline/twin/internal/push/revision"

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

// pendingWriteMemo holds the result of planWrite without a stage, and its inputs apart from the hostView.
type pendingWriteMemo struct {
	write     *Write
	recording *Recording
	halts     []Halt
}

// planPendingWrite is planWrite without a stage, for a cached view. One host's report makes a summary visit all hosts of its service again.
func (s *State) planPendingWrite(view *hostView) *Write {
	if memo := &view.pending; memo.recording != s.recording || !isSameSlice(memo.halts, s.halts) {
		*memo = pendingWriteMemo{s.planWrite(view, nil), s.recording, s.halts}
	}
	return view.pending.write
}
