package scheduler

import (
	"slices"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/store/swarm"
)

// StartDownloads makes the active workers fetch the chunks of a snapshot that is being uploaded.
// The downloads are not tracked: Prewarm loads the snapshot once it is stored, whatever became of them.
func (s *Scheduler) StartDownloads(snapshotID string) {
	download := newTask(twinv1.TaskKind_TASK_KIND_PREWARM, &Input{SnapshotID: snapshotID}, Scenario{}, "")
	download.identity.Id += "-download"
	for _, w := range s.workers {
		if w.takesTasks() {
			assignment := s.buildAssignment(download, w)
			assignment.DownloadOnly = true
			s.sendAssignment(w, assignment)
		}
	}
}

// getChunkSources returns nil if w has loaded the snapshot.
func (s *Scheduler) getChunkSources(w *worker, snapshotID string) *twinv1.ChunkSources {
	if slices.Contains(w.heartbeat.GetSnapshotIds(), snapshotID) {
		return nil
	}
	if s.mesh == nil {
		var addresses []string
		for _, member := range s.workers {
			if member.isEligible {
				addresses = append(addresses, member.address)
			}
		}
		s.mesh = swarm.NewMesh(addresses)
	}
	return s.mesh.GetSources(w.address)
}
