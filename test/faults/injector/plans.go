package injector

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

// plan is a sequence of faults on the processes of one role. It heals them before it returns.
type plan struct {
	// name has the form ROLE/TARGETS/FAULT or ROLE/SEQUENCE.
	name string
	run  func(*scheduler)
}

// selector chooses targets among nodes, whose first element is the leader or the busiest worker.
type selector struct {
	name          string
	selectTargets func(nodes []*node) []*node
}

func selectFirst(nodes []*node) []*node { return nodes[:1] }

var (
	selectLeader      = selector{"leader", selectFirst}
	selectCoordinator = selector{"coordinator", selectFirst}
	selectFollowers   = selector{"followers", func(nodes []*node) []*node { return nodes[len(nodes)/2+1:] }} // f of 2f+1
	selectMajority    = selector{"majority", func(nodes []*node) []*node { return nodes[:len(nodes)/2+1] }}
	selectOne         = selector{"one", func(nodes []*node) []*node { return nodes[len(nodes)-1:] }}
	selectQuarter     = selector{"quarter", func(nodes []*node) []*node { return nodes[:len(nodes)/4] }}
	selectAll         = selector{"all", func(nodes []*node) []*node { return nodes }}
)

func (c *Cluster) listPlans(role pki.Role) (plans []plan) {
	addPlans := func(targets selector, kinds ...faultKind) {
		for _, kind := range kinds {
			plans = append(plans, plan{fmt.Sprintf("%s/%s/%s", role, targets.name, kind), func(s *scheduler) {
				defer s.injectFault(kind, targets.selectTargets(s.rankMembers())...)()
				s.holdFault()
			}})
		}
	}
	processFaults := append([]faultKind{faultTerminate, faultDelay}, isolatingFaults...)
	allFaults := append([]faultKind{faultCutPeers, faultCutLink, faultOldDisk, faultEmptyDisk, faultCorruptDisk, faultWriteError}, processFaults...)
	if c.options.UseTmpfs {
		allFaults = append(allFaults, faultFullDisk)
	}
	selectSome := selectOne
	if role == pki.RoleAgent && c.options.HasRealAgents {
		selectSome = selectQuarter
		plans = append(plans, plan{"agent/expired-permits", deliverExpiredPermits}, plan{"agent/return-under-halt", reconnectUnderHalt})
	}
	switch role {
	case pki.RoleServer:
		addPlans(selectLeader, allFaults...)
		addPlans(selectFollowers, allFaults...)
		addPlans(selectMajority, faultKill, faultPause)
		addPlans(selectAll, faultKill, faultCutPeers)
		plans = append(plans, plan{"server/unreplicated-writes", loseUnreplicatedWrites}, plan{"server/stale-majority", formStaleMajority},
			plan{"server/rolling-erase", eraseEveryDisk}, plan{"server/outage-with-disk-loss", killAllAndDamageMinority},
			plan{"server/repeated-corruption", corruptDiskRepeatedly}, plan{"server/lasting-outage", requireProgressDuringOutage})
	case pki.RoleWorker:
		addPlans(selectCoordinator, allFaults...)
		addPlans(selectOne, allFaults...)
		addPlans(selectCoordinator, faultKillControllers, faultDamagedControllers)
		addPlans(selectAll, faultKill, faultEmptyDisk, faultCutPeers, faultKillControllers)
		plans = append(plans, plan{"worker/successor", failCoordinatorAndSuccessor}, plan{"worker/lasting-outage", requireProgressDuringOutage},
			plan{"worker/delegated-runs", interruptDelegatedRuns})
	case pki.RoleAgent:
		addPlans(selectSome, faultOldDisk, faultEmptyDisk, faultWriteError)
		fallthrough
	default:
		addPlans(selectSome, processFaults...)
		addPlans(selectAll, faultKill, faultPause, faultCutOutbound)
		plans = append(plans, plan{string(role) + "/stale-permits", holdPermits})
	}
	return append(plans, c.listOperationPlans(role)...)
}

// loseUnreplicatedWrites kills a leader whose latest entries are still in transit. It exposes an
// acknowledgement that precedes replication.
func loseUnreplicatedWrites(s *scheduler) {
	leader := s.rankMembers()[0]
	defer s.injectFault(faultDelay, leader)()
	s.sleepBetween(time.Second, 2*time.Second)
	defer s.injectFault(faultSilentKill, leader)()
	s.sleepBetween(2*time.Second, 3*time.Second)
}

// formStaleMajority commits entries on a bare majority, rolls back the disk of one of its members,
// and leaves that member alone with the servers that missed the entries. Without the recovery
// gate, those elect a leader that lacks acknowledged entries.
func formStaleMajority(s *scheduler) {
	servers := s.rankMembers()
	middle := len(servers) / 2
	reconnect := s.injectFault(faultCutPeers, servers[middle+1:]...)
	s.sleepBetween(2*time.Second, 3*time.Second)
	defer s.injectFault(faultSilentKill, servers[:middle]...)()
	restart := s.injectFault(faultOldDisk, servers[middle])
	s.network.ResetConnections(servers[middle].name)
	reconnect()
	restart()
	s.sleepBetween(3*time.Second, 4*time.Second)
}

// eraseEveryDisk replaces the servers one after another, each as soon as the status permits it.
func eraseEveryDisk(s *scheduler) {
	for _, server := range s.rankMembers() {
		if s.waitForServers() {
			s.injectFault(faultEmptyDisk, server)()
		}
	}
}

// corruptDiskRepeatedly corrupts disks just after a state transfer or another recovery, when parts of
// the state are in files that the write-ahead log does not cover.
func corruptDiskRepeatedly(s *scheduler) {
	targets := selectFollowers.selectTargets(s.rankMembers())
	for range 8 {
		for _, kind := range []faultKind{drawElement(s, faultEmptyDisk, faultEmptyDisk, faultKill), faultCorruptDisk} {
			if s.waitForServers() {
				s.injectFault(kind, targets...)()
			}
		}
	}
}

// killAllAndDamageMinority kills every server, and damages f disks, the leader's included.
func killAllAndDamageMinority(s *scheduler) {
	servers := s.rankMembers()
	middle := len(servers) / 2
	defer s.injectFault(faultKill, servers[middle:]...)()
	defer s.injectFault(drawElement(s, faultOldDisk, faultEmptyDisk, faultCorruptDisk), servers[:middle]...)()
}

// failCoordinatorAndSuccessor fails the busiest worker, and then the one that is busiest afterwards.
func failCoordinatorAndSuccessor(s *scheduler) {
	coordinator := s.rankMembers()[0]
	defer s.injectFault(drawElement(s, isolatingFaults...), coordinator)()
	s.sleepBetween(300*time.Millisecond, 2500*time.Millisecond)
	survivors := slices.DeleteFunc(s.rankMembers(), func(member *node) bool { return member == coordinator })
	defer s.injectFault(drawElement(s, isolatingFaults...), survivors[0])()
	s.holdFault()
}

// interruptDelegatedRuns fails each worker in turn, just after new tasks have started to delegate runs.
// Half of the time its messages are delayed first, so that grants, jobs and results are in transit.
func interruptDelegatedRuns(s *scheduler) {
	for _, target := range s.rankMembers() {
		removeDelay := func() {}
		if s.random.IntN(2) == 0 {
			removeDelay = s.injectFault(faultDelay, target)
		}
		var rehearsal sync.WaitGroup
		rehearsal.Go(func() { s.requireProgress("a rehearsal with delegated runs", s.schedule.RehearseHarmfulChange) })
		s.sleepBetween(20*time.Millisecond, 300*time.Millisecond)
		heal := s.injectFault(drawElement(s, append([]faultKind{faultTerminate, faultCutPeers}, isolatingFaults...)...), target)
		s.holdFault()
		heal()
		removeDelay()
		rehearsal.Wait()
	}
}

// holdPermits pauses all relays or agents while permits are in transit, halts the fleet, and lets
// them continue once the permits have expired.
func holdPermits(s *scheduler) {
	var halt sync.WaitGroup
	defer halt.Wait()
	defer s.injectFault(faultDelay, s.members...)()
	s.sleepBetween(500*time.Millisecond, 1500*time.Millisecond)
	defer s.injectFault(faultPause, s.members...)()
	s.sleepBetween(2*linkDelay, 3*linkDelay) // The delayed requests must be granted before the halt.
	halt.Go(func() { s.requireProgress("a halt and its resume", s.schedule.HaltFleet) })
	s.sleepBetween(3500*time.Millisecond, 5500*time.Millisecond)
}

// deliverExpiredPermits makes the agents read their permits after the permits have expired, while no halt
// and no other message can reach them.
func deliverExpiredPermits(s *scheduler) {
	// Each rollout stops at its next stage, whose hosts are invited and cannot get their requests through.
	releaseRequests := s.injectFault(faultCutOutbound, s.members...)
	s.sleepBetween(1200*time.Millisecond, 1500*time.Millisecond)
	resume := s.injectFault(faultPause, s.members...)
	releaseRequests()
	s.sleepBetween(600*time.Millisecond, 800*time.Millisecond) // The permits arrive in the agents' sockets.
	defer s.injectFault(faultCut, s.members...)()
	s.sleepBetween(3300*time.Millisecond, 3600*time.Millisecond)
	resume()
	s.sleepBetween(800*time.Millisecond, time.Second)
}

// reconnectUnderHalt cuts agents off until a rollout has ended without them, and reconnects them
// during a fleet-wide halt.
func reconnectUnderHalt(s *scheduler) {
	var halt sync.WaitGroup
	defer halt.Wait()
	defer s.injectFault(faultCut, selectQuarter.selectTargets(s.rankMembers())...)()
	for deadline := time.Now().Add(45 * time.Second); time.Now().Before(deadline) && s.ctx.Err() == nil; time.Sleep(pollInterval) {
		if s.hasRolloutLeftHostBehind() {
			break
		}
	}
	halt.Go(func() { s.requireProgress("a halt and its resume", s.schedule.HaltFleet) })
	s.sleepBetween(300*time.Millisecond, time.Second)
}

func (s *scheduler) hasRolloutLeftHostBehind() bool {
	ctx, cancel := context.WithTimeout(s.ctx, statusTimeout)
	defer cancel()
	list, _ := s.Client.ListRollouts(ctx)
	return slices.ContainsFunc(list.Rollouts, func(listed api.RolloutSummary) bool {
		if time.Since(listed.EndedAt) > time.Second {
			return false
		}
		ended, _ := s.Client.GetRollout(ctx, listed.ID, false)
		return ended.HostProblemCount > 0
	})
}

// requireProgressDuringOutage fails the largest minority that includes the leader or the busiest
// worker, and heals it only after a new rehearsal has finished.
func requireProgressDuringOutage(s *scheduler) {
	nodes, kind := s.rankMembers(), drawElement(s, isolatingFaults...)
	defer s.injectFault(kind, nodes[:(len(nodes)-1)/2]...)()
	s.requireProgress(fmt.Sprintf("a rehearsal during %s of %s", kind, nodes[0].name), s.schedule.Rehearse)
}
