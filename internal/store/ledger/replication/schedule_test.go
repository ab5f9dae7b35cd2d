package replication

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var (
	scheduleCount = flag.Uint64("schedules", 50, "number of fault schedules for each replica count")
	firstSeed     = flag.Uint64("first-seed", 0, "seed of the first fault schedule")
)

const roundsPerSchedule = 500

func TestFaultSchedules(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		var mutex sync.Mutex
		totals := map[string]int{}
		t.Run(fmt.Sprint("replicas=", replicaCount), func(t *testing.T) {
			for seed := *firstSeed; seed < *firstSeed+*scheduleCount; seed++ {
				t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
					t.Parallel()
					s := newSimulation(t, replicaCount, seed)
					s.runSchedule()
					mutex.Lock()
					defer mutex.Unlock()
					for name, count := range s.counts {
						totals[name] += count
					}
				})
			}
		})
		for _, name := range slices.Sorted(maps.Keys(totals)) {
			t.Logf("%d replicas: %d %s", replicaCount, totals[name], name)
		}
	}
}

// runSchedule checks safety under faults. It then checks progress with all replicas, and with f of
// them failed permanently.
func (s *simulation) runSchedule() {
	defer func() {
		if value := recover(); value != nil {
			s.t.Fatalf("round %d: panic: %v", s.round, value)
		}
	}()
	s.unreliable = true
	meanFaultGap := 3 << s.random.IntN(4)
	for range roundsPerSchedule {
		if s.random.IntN(meanFaultGap) == 0 {
			s.injectFault()
		}
		for _, m := range s.machines {
			switch choice := s.random.IntN(10); {
			case m.replica == nil && choice < 3:
				m.start()
				if s.random.IntN(4) == 0 {
					m.schedulePowerLoss()
				}
			case m.paused && choice == 0:
				m.paused = s.random.IntN(3) > 0
			case m.isActive() && choice == 0:
				m.proposeCommand()
			case m.isActive() && choice <= 2:
				m.startRead()
			case m.isActive() && choice == 3 && s.round%16 == 0:
				m.replica.handOver(s.random.IntN(len(s.machines)))
			}
		}
		s.runRound()
	}
	s.heal()
	s.requireProgress(s.machines)
	survivors := s.shuffleMachines()
	for range len(s.machines) / 2 {
		survivors[0].crash()
		survivors = survivors[1:]
	}
	s.requireProgress(survivors)
}

func (s *simulation) heal() {
	s.unreliable = false
	clear(s.links[:])
	for _, m := range s.machines {
		m.syncsUntilPowerLoss.Store(0)
		if m.paused = false; m.replica == nil {
			m.start()
		}
	}
}

func (s *simulation) shuffleMachines() []*machine {
	machines := slices.Clone(s.machines)
	s.random.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	return machines
}

func (s *simulation) injectFault() {
	machines := s.shuffleMachines()
	target, state := machines[0], linkDropping+linkState(s.random.IntN(2))
	switch choice := s.random.IntN(100); {
	case choice < 25:
		clear(s.links[:])
	case choice < 40:
		clear(s.links[:])
		s.setLinks(state, machines[:1+s.random.IntN(len(machines)/2)]...)
	case choice < 50:
		for _, other := range machines[1 : 2+s.random.IntN(len(machines)-1)] {
			s.links[target.index][other.index] = state
		}
	case choice < 55:
		target.paused = target.replica != nil
	case choice < 60:
		target.crash()
	case choice < 65:
		target.schedulePowerLoss()
	case choice < 67:
		s.counts["power losses of all replicas"]++
		for _, m := range machines {
			m.crash()
		}
	case choice < 80:
		target.oldDisks = append(target.oldDisks, target.disk.CrashClone(vfs.CrashCloneCfg{}))
	case choice < 87 || len(target.oldDisks) == 0:
		target.replaceDisk("empty disks", vfs.NewCrashableMem())
	default:
		target.replaceDisk("old disks", target.oldDisks[s.random.IntN(len(target.oldDisks))].CrashClone(vfs.CrashCloneCfg{}))
	}
}

func (m *machine) schedulePowerLoss() {
	if m.replica != nil {
		m.keepUnsynced.Store(m.random.IntN(2) == 0)
		m.syncsUntilPowerLoss.Store(1 + m.random.Int64N(3))
	}
}

// replaceDisk crashes the machine and gives it disk, unless f other machines are damaged.
func (m *machine) replaceDisk(description string, disk *vfs.MemFS) {
	damagedCount := 0
	for _, other := range m.machines {
		if other != m && other.damaged {
			damagedCount++
		}
	}
	if damagedCount < len(m.machines)/2 {
		m.crash()
		m.disk, m.damaged = disk, true
		m.counts[description]++
	}
}

// electLeader returns the machines with the leader first.
func (s *simulation) electLeader() []*machine {
	s.requireProgress(s.machines)
	machines := slices.Clone(s.machines)
	leader := slices.IndexFunc(machines, func(m *machine) bool { return m.replica.getStatus().IsLeader() })
	machines[0], machines[leader] = machines[leader], machines[0]
	return machines
}

func (m *machine) recoverFromDisk(disk *vfs.MemFS) {
	m.replaceDisk("replaced disks", disk)
	m.start()
	m.runUntil("the replica passes the barrier", func() bool { return !m.damaged })
}

// The leader holds an acknowledgement that the follower's disk has lost since. Counting it with one
// more would commit an entry that only two of five replicas hold.
func TestLostAcknowledgementIsNotCounted(t *testing.T) {
	s := newSimulation(t, 5, 1)
	machines := s.electLeader()
	leader, wiped, late := machines[0], machines[1], machines[2]
	s.setLinks(linkHolding, leader, wiped)
	leader.proposeCommand()
	s.runRound()

	clear(s.links[:])
	s.setLinks(linkHolding, leader)
	wiped.recoverFromDisk(vfs.NewCrashableMem())

	clear(s.links[:])
	s.setLinks(linkDropping, leader, late)
	s.runRound()
	s.requireProgress([]*machine{wiped, machines[3], machines[4]})
}

// A probe reply that predates a restart must not count for the next start.
func TestDelayedProbeRepliesAreIgnored(t *testing.T) {
	s := newSimulation(t, 3, 1)
	machines := s.electLeader()
	restarted := machines[1]
	restarted.crash()
	oldDisk := restarted.disk.CrashClone(vfs.CrashCloneCfg{})
	for _, peer := range machines {
		s.links[peer.index][restarted.index] = linkHolding
	}
	restarted.start()
	s.runRound()
	delayedReplies := slices.Clone(s.packets)
	s.heal()
	s.requireProgress(machines)

	for _, peer := range machines {
		s.links[restarted.index][peer.index] = linkDropping
	}
	restarted.replaceDisk("old disks", oldDisk)
	restarted.start()
	s.packets = delayedReplies
	s.runRound()
	if restarted.replica.barrier == nil {
		s.reportViolation("the replica passed the barrier on replies to an earlier start")
	}
	s.heal()
	s.requireProgress(machines)
}

func TestDeposedLeaderAnswersNoRead(t *testing.T) {
	s := newSimulation(t, 3, 1)
	machines := s.electLeader()
	deposed := machines[0]
	deposed.paused = true
	s.setLinks(linkDropping, deposed)
	s.requireProgress(machines[1:])
	deposed.paused = false
	deposed.startRead()
	s.runUntil("the deposed leader steps down", func() bool { return !deposed.replica.getStatus().IsLeader() })
	if len(deposed.readMinimums) == 0 {
		s.reportViolation("the deposed leader answered a read")
	}
	s.heal()
	s.requireProgress(machines)
}

func TestScheduleIsReproducible(t *testing.T) {
	first, second := newSimulation(t, 3, 7), newSimulation(t, 3, 7)
	first.runSchedule()
	second.runSchedule()
	if !maps.Equal(first.history, second.history) || !maps.Equal(first.counts, second.counts) {
		t.Errorf("two runs of one seed differ: %v and %v", first.counts, second.counts)
	}
}

func TestRestartingFollowerCausesNoElection(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		s := newSimulation(t, replicaCount, 1)
		machines := s.electLeader()
		term := machines[0].replica.getStatus().Term
		for range 10 {
			machines[1].crash()
			machines[1].start()
			s.requireProgress(machines)
			machines[1].recoverFromDisk(vfs.NewCrashableMem())
			s.requireProgress(machines)
		}
		if status := machines[0].replica.getStatus(); !status.IsLeader() || status.Term != term {
			t.Errorf("%d replicas: status = %+v; expected the leader of term %d", replicaCount, status, term)
		}
	}
}

func TestReplicasWithSlowDisksElectALeader(t *testing.T) {
	for _, syncRounds := range []int{22, 30} { // 1.1 s and 1.5 s, both below stallTimeout
		s := newSimulation(t, 3, 1)
		machines := s.electLeader()
		machines[0].crash()
		machines[1].syncRounds, machines[2].syncRounds = syncRounds, syncRounds
		machines[1].proposeCommand()
		for lastRound := s.round + 1200; len(machines[1].replica.requests.proposals) > 0; s.runRound() {
			if s.round == lastRound {
				t.Fatalf("an fsync of %d rounds: no commit within 60 s; status = %+v", syncRounds, machines[1].replica.getStatus())
			}
			for _, m := range machines {
				m.paused = s.round < m.syncEndRound
			}
		}
	}
}

func TestAHandoverNeedsNoElectionTimeout(t *testing.T) {
	s := newSimulation(t, 5, 1)
	machines := s.electLeader()
	firstRound, term := s.round, machines[0].replica.getStatus().Term
	machines[2].proposeCommand()
	machines[0].replica.handOver(machines[1].index)
	s.runUntil("the successor leads, and the command has committed", func() bool {
		return machines[1].replica.getStatus().IsLeader() && len(machines[2].replica.requests.proposals) == 0
	})
	if status := machines[1].replica.getStatus(); s.round-firstRound >= minElectionTicks || status.Term != term+1 {
		t.Errorf("the handover took %d ticks and %d terms; expected less than an election timeout, and one term", s.round-firstRound, status.Term-term)
	}
}
