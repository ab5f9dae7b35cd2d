package scheduler

import (
	"slices"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/store/swarm"
)

// StartDownloads makes the workers fetch the chunks of a snapshot that is being uploaded.
func (s *Scheduler) StartDownloads(snapshotID string) {
	for _, w := range s.workers {
		if w.isEligible {
			s.sendPreload(w, snapshotID, true)
		}
	}
}

// sendPreloads names the latest snapshot to the workers that do not know it.
func (s *Scheduler) sendPreloads() {
	for _, w := range s.workers {
		if w.isEligible && w.preloadID != s.getPreloadID() && s.mayLoad(w, s.getPreloadID()) {
			w.preloadID = s.getPreloadID()
			s.sendPreload(w, w.preloadID, false)
		}
	}
}

func (s *Scheduler) sendPreload(w *worker, snapshotID string, isDownloadOnly bool) {
	preload := &twinv1.Preload{SnapshotId: snapshotID, ChunkSources: s.getChunkSources(w, snapshotID), DownloadOnly: isDownloadOnly}
	s.sendMessage(w, &twinv1.SessionResponse{Message: &twinv1.SessionResponse_Preload{Preload: preload}})
}

func (w *worker) hasSnapshot(snapshotID string) bool {
	return slices.Contains(w.heartbeat.GetSnapshotIds(), snapshotID)
}

func (w *worker) isPreloading(snapshotID string) bool {
	return w.preloadID == snapshotID && w.heartbeat.GetPreloadedSnapshotId() != snapshotID && !w.hasSnapshot(snapshotID)
}

// getChunkSources returns nil if w has loaded the snapshot.
func (s *Scheduler) getChunkSources(w *worker, snapshotID string) *twinv1.ChunkSources {
	if w.hasSnapshot(snapshotID) {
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

// GetIdleDuration returns how long there has been no job and no task.
func (s *Scheduler) GetIdleDuration(now time.Time) time.Duration {
	if len(s.jobs)+len(s.tasks) > 0 {
		return 0
	}
	return now.Sub(s.lastBusy)
}

// AddAudit executes a saved verdict again without reuse, unless the cluster has other work. The next rehearsal
// cancels it.
func (s *Scheduler) AddAudit(now time.Time, input Input, scenario Scenario) {
	if s.GetIdleDuration(now) > 0 {
		input.Options.NoReuse = true
		s.addPendingTasks(now, s.auditing, s.newTask(twinv1.TaskKind_TASK_KIND_AUDIT, &input, scenario, ""))
	}
}

// RecordAlarm keeps later assignments from reusing any run that started before a determinism alarm.
func (s *Scheduler) RecordAlarm(raisedAt time.Time) {
	s.alarmUnixNano = max(s.alarmUnixNano, raisedAt.UnixNano())
}
