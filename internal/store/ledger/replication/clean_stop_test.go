package replication

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// stopCleanly returns a copy of the stopped machine's disk.
func (m *machine) stopCleanly(witnesses []*machine) *vfs.MemFS {
	var peers []int
	for _, witness := range witnesses {
		peers = append(peers, witness.index)
	}
	m.check(m.replica.storeCleanStop(peers))
	m.crash()
	return m.disk.CrashClone(vfs.CrashCloneCfg{})
}

// runCleanStopSchedule keeps changing which majority is connected, and restarts its members, often with
// the disk of an earlier clean stop. Such a replica and the witnesses may all lack a committed command.
func (s *simulation) runCleanStopSchedule() {
	s.unreliable = s.random.IntN(2) == 0
	for range 30 {
		machines := s.shuffleMachines()
		clear(s.links[:])
		if s.random.IntN(4) > 0 {
			s.setLinks(linkDropping+linkState(s.random.IntN(2)), machines[:len(machines)/2+1]...)
		}
		for _, m := range machines[:s.random.IntN(len(machines)/2+1)+1] {
			switch count := len(m.oldDisks); {
			case count > 0 && s.random.IntN(3) == 0:
				m.replaceDisk("old disks", m.oldDisks[count-1-s.random.IntN(min(count, 3))].CrashClone(vfs.CrashCloneCfg{}))
			case s.random.IntN(2) == 0:
				m.oldDisks = append(m.oldDisks, m.stopCleanly(slices.DeleteFunc(slices.Clone(machines), func(other *machine) bool { return other == m })))
			}
			if m.replica == nil {
				m.start()
			}
		}
		for _, m := range machines {
			m.proposeCommand()
			m.startRead()
		}
		for range s.random.IntN(60) {
			s.runRound()
		}
	}
	s.heal()
	s.requireProgress(s.machines)
}

func TestFaultSchedulesWithCleanStops(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		for seed := *firstSeed; seed < *firstSeed+*scheduleCount; seed++ {
			t.Run(fmt.Sprintf("replicas=%d,seed=%d", replicaCount, seed), func(t *testing.T) {
				t.Parallel()
				newSimulation(t, replicaCount, seed).runCleanStopSchedule()
			})
		}
	}
}

func TestCleanRestartsSucceedWhileOtherReplicasAreDown(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		s := newSimulation(t, replicaCount, 1)
		machines := s.electLeader()
		running := machines[:replicaCount/2+1]
		for _, m := range machines[len(running):] {
			m.crash()
		}
		for index, m := range slices.Repeat(running, 2) {
			m.stopCleanly(slices.Delete(slices.Clone(running), index%len(running), index%len(running)+1))
			m.start()
			s.requireProgress(running)
		}
	}
}

// Only the restarted replica and the one that then fails hold a command.
func TestOldDiskOfACleanStopIsNotAccepted(t *testing.T) {
	for seed := range uint64(20) { // The order of two nonces must not matter.
		s := newSimulation(t, 3, seed)
		machines := s.electLeader()
		leader, restarted, witness := machines[0], machines[1], machines[2]
		oldDisk := restarted.stopCleanly([]*machine{witness})
		restarted.start()
		s.requireProgress(machines)
		s.setLinks(linkDropping, witness)
		s.requireProgress(machines[:2])

		leader.crash()
		clear(s.links[:])
		restarted.replaceDisk("old disks", oldDisk)
		restarted.start()
		for range 100 {
			s.runRound()
		}
		if restarted.replica.barrier == nil {
			s.reportViolation("seed %d: the replica passed the barrier with an old disk", seed)
		}
		s.heal()
		s.requireProgress(machines)
	}
}
