package rollout

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model/controllers/pusher"
)

const testBake = 60_000

// newObservation returns a fleet-wide rollout over two services with 12 hosts in 3 zones each.
// The named hosts are left out of the recording and are not connected.
func newObservation(budget int, absent ...string) *Observation {
	o := &Observation{
		Rollout: &Rollout{Definition: Definition{
			ID: "r", Services: []string{"api", "web"}, Stages: []spec.Stage{{Budget: spec.Budget{Hosts: budget}, Bake: testBake}},
			Pusher: controller.PusherSettings{AutoRollback: true},
		}},
		Records: map[string]HostRecord{}, Policy: new(spec.NewDefaultPolicy()), Recording: &Recording{}, Connected: &Membership{},
	}
	for index := range 24 {
		service := []string{"api", "web"}[index/12]
		if member := (Member{Name: fmt.Sprint(service, index%12), Service: service, Zone: fmt.Sprint(index % 3)}); !slices.Contains(absent, member.Name) {
			o.Recording.AddMember(member)
			o.Connected.AddMember(member)
		}
	}
	return o
}

// addCanary records a first stage of the host api0.
func addCanary(o *Observation, record HostRecord) *Planner {
	record.Member, record.IsUpdated = Member{Name: "api0", Service: "api", Zone: "0"}, record.Status == HostConfirmed
	o.Rollout.ForwardStageCount, o.Records["api0"] = 1, record
	planner := NewPlanner(pusher.Controller{}, o.Rollout)
	planner.PlanStep(1, o)
	return planner
}

func TestStageIsSpreadOverServicesAndZones(t *testing.T) {
	o, groups := newObservation(6), map[[2]string]bool{}
	for _, member := range NewPlanner(pusher.Controller{}, o.Rollout).PlanStep(1, o).Hosts {
		groups[[2]string{member.Service, member.Zone}] = true
	}
	if len(groups) != 6 {
		t.Errorf("groups = %v; expected one host of each service in each zone", groups)
	}
}

func TestNewLeaderContinuesABakeFromTheCheckpoint(t *testing.T) {
	o := newObservation(1)
	o.Rollout.Checkpoint = addCanary(o, HostRecord{Status: HostConfirmed}).PlanStep(testBake/2, o).Checkpoint
	successor := NewPlanner(pusher.Controller{}, o.Rollout)
	if early, due := successor.PlanStep(testBake/2-1, o), successor.PlanStep(1, o); early.Action != ActionWait || due.Action != ActionStage {
		t.Errorf("just before the end of the bake: %+v; at its end: %+v", early, due)
	}
}

func TestSilentCanaryStopsTheRolloutUntilALaterRecordingLacksIt(t *testing.T) {
	for _, status := range []HostStatus{HostListed, HostConfirmed} {
		o := newObservation(1, "api0")
		planner := addCanary(o, HostRecord{Status: status, ListedAt: time.Unix(100, 0)})
		if proposal := planner.PlanStep(testBake, o); proposal.Action != ActionWait || !strings.Contains(proposal.WaitingFor, "health reports") {
			t.Errorf("%s canary is disconnected: %+v", status, proposal)
		}
		o.Recording.End = time.Unix(101, 0)
		planner.PlanStep(1, o)
		if proposal := planner.PlanStep(testBake, o); len(proposal.Hosts) != 1 || (len(proposal.Departed) == 1) != (status == HostListed) {
			t.Errorf("%s canary has left the fleet: %+v", status, proposal)
		}
	}
}

func TestUnhealthyCanaryReversesOrPausesTheRollout(t *testing.T) {
	for autoRollback, expected := range map[bool]Action{true: ActionReverse, false: ActionWait} {
		o := newObservation(1)
		o.Rollout.Pusher = controller.PusherSettings{AutoRollback: autoRollback, MaxErrorRate: controller.One / 2}
		proposal := addCanary(o, HostRecord{Status: HostConfirmed, IsUnhealthy: true}).PlanStep(testBake, o)
		if proposal.Action != expected || !strings.Contains(proposal.Reason+proposal.WaitingFor, "100.0%") {
			t.Errorf("auto_rollback = %t: %+v", autoRollback, proposal)
		}
	}
}

// countProposedHosts records a baked stage in which the updated hosts confirmed, leaves only the
// hosts that isConnected accepts connected, and counts the next proposal's hosts by service.
func countProposedHosts(o *Observation, updated []Member, isConnected func(Member) bool) (Proposal, map[string]int) {
	o.Rollout.ForwardStageCount, o.Connected = 1, &Membership{}
	for _, member := range updated {
		o.Records[member.Name] = HostRecord{Member: member, Status: HostConfirmed, IsUpdated: true}
	}
	o.Recording.visitTargets(o.Rollout, func(member Member) {
		if isConnected(member) {
			o.Connected.AddMember(member)
		}
	})
	planner, counts := NewPlanner(pusher.Controller{}, o.Rollout), map[string]int{}
	planner.PlanStep(1, o)
	proposal := planner.PlanStep(testBake, o)
	for _, member := range proposal.Hosts {
		counts[member.Service]++
	}
	return proposal, counts
}

func TestSilentHostsUseUpTheirOwnServicesBudget(t *testing.T) {
	for updatedCount, expected := range map[int]int{1: 0, 3: 2} {
		o := newObservation(24)
		updated := slices.Concat(o.Recording.byService["api"][:updatedCount], o.Recording.byService["web"][:3])
		if _, counts := countProposedHosts(o, updated, func(member Member) bool { return member.Name != "api0" }); counts["api"] != expected || counts["web"] != 3 {
			t.Errorf("one of %d updated api hosts is silent: the next stage has %v", updatedCount, counts)
		}
	}
}

func TestRolloutCompletesWithoutDownHostsOnlyIfTheyFitOneStage(t *testing.T) {
	for downCount, expected := range map[int]Action{3: ActionFinish, 4: ActionWait} {
		o := newObservation(24)
		o.Recording.IsDown = map[string]bool{}
		for _, member := range o.Recording.byService["api"][:downCount] {
			o.Recording.IsDown[member.Name] = true
		}
		updated := slices.Concat(o.Recording.byService["api"][downCount:], o.Recording.byService["web"])
		if proposal, _ := countProposedHosts(o, updated, func(member Member) bool { return !o.Recording.IsDown[member.Name] }); proposal.Action != expected {
			t.Errorf("%d hosts are down: %+v", downCount, proposal)
		}
	}
}

func TestHostBelongsToTheServiceThatItsAgentNames(t *testing.T) {
	for service, expectedCount := range map[string]int{"api": 0, "web": 1} {
		o := newObservation(24)
		o.Rollout.Services, o.Connected = []string{service}, &Membership{}
		o.Connected.AddMember(Member{Name: "api0", Service: "web"})
		if proposal := NewPlanner(pusher.Controller{}, o.Rollout).PlanStep(1, o); len(proposal.Hosts) != expectedCount {
			t.Errorf("rollout to %s: %+v", service, proposal)
		}
	}
}
