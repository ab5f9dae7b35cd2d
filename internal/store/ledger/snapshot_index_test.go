package ledger

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestSnapshotIndexAgreesWithASortedScan(t *testing.T) {
	m := newStateMachine(t, "{}")
	random := rand.New(rand.NewPCG(1, 2))
	parents := []string{"", "", "1", "10"}
	for range 300 {
		id := strconv.Itoa(random.IntN(30))
		if random.IntN(4) == 0 {
			_ = commitCommand(m, deleteSnapshotCommand, id) // The snapshot may not exist.
		} else {
			end := time.Unix(random.Int64N(4)-2, random.Int64N(2))
			snapshot := Snapshot{ID: id, Parent: parents[random.IntN(len(parents))], RecordingEnd: end}
			epoch := readState(m, func(view *View) uint64 { return view.getCounter(deletionEpochCounter) })
			m.requireError(commitCommand(m, addSnapshotCommand, addSnapshotInput{Snapshot: snapshot, Epoch: epoch}), nil)
		}
		for _, parent := range parents {
			expected := slices.DeleteFunc(readState(m, (*View).ListSnapshots), func(snapshot Snapshot) bool { return snapshot.Parent != parent })
			actual := readState(m, func(view *View) []Snapshot { return slices.AppendSeq([]Snapshot{}, view.ScanSnapshots(parent)) })
			testsupport.AssertEqual(t, "snapshots of parent "+parent, actual, expected)
		}
	}
}
