package stagesim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/internal/push/evidence"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

// testFleet plays scripted agents for a leader, one second at a time. The rollout starts with the first runFor. It targets the
// services api and web, which have 12 hosts in 3 zones each, and every bake lasts two minutes.
type testFleet struct {
	*testing.T
	*leader
	Services []string
	Stages   []spec.Stage
	Zones    map[string]string
	IsHalted bool
	// Records holds the last stage of each listed host.
	Records map[string]hostRecord
	// agents holds the connected hosts, and answers the health reports of those that are not simply healthy.
	agents  map[string]*twinv1.HostPresence
	answers map[string]*twinv1.HealthReport
	// A frozen host stays connected and answers no survey. An unwritable one fails each write. While isCutOff is true, no request arrives.
	isFrozen, isUnwritable map[string]bool
	isCutOff               bool
	// isStopped becomes Agents.IsStopped.
	isStopped    map[string]bool
	lastRequests map[string]requestKey
	// onApply is called for each host that applies a forward stage or a catch-up.
	onApply                    func(host string)
	seconds, forwardStageCount int
}

// requestKey holds the parts of a request whose change makes an agent ask again.
type requestKey struct {
	plan.Identity
	diskID, value, configError string
	isUnavailable              bool
}

type hostRecord struct {
	rollout.Member
	Stage               int
	IsListed, IsUpdated bool
}

func newTestFleet(t *testing.T, budgets ...int) *testFleet {
	f := &testFleet{
		T: t, leader: newLeader(), Services: []string{"api", "web"}, Records: map[string]hostRecord{}, onApply: func(string) {}, lastRequests: map[string]requestKey{},
		agents: map[string]*twinv1.HostPresence{}, answers: map[string]*twinv1.HealthReport{}, isFrozen: map[string]bool{}, isUnwritable: map[string]bool{},
	}
	for _, budget := range budgets {
		f.Stages = append(f.Stages, spec.Stage{Budget: spec.Budget{Hosts: budget}})
	}
	limits := evidence.ServiceLimits{Limits: health.Limits{MaxErrorRate: spec.One / 50, Envelope: f.Policy.Envelope}}
	f.Limits.Services["api"], f.Limits.Services["web"] = limits, limits
	for index := range 24 {
		service := f.Services[index/12]
		f.Recording.AddMember(rollout.Member{Name: fmt.Sprint(service, index%12), Service: service, Zone: fmt.Sprint(index % 3)})
		f.connectHost(service, index%12)
	}
	return f
}

func (f *testFleet) connectHost(service string, index int) {
	name := fmt.Sprint(service, index)
	f.agents[name] = &twinv1.HostPresence{Host: name, Service: service, Instance: "i", DiskId: "first"}
}

// failHost makes a host unhealthy. wasHealthy is its health before its stage.
func (f *testFleet) failHost(host string, wasHealthy bool) {
	f.agents[host].Unavailable, f.answers[host] = true, &twinv1.HealthReport{WasHealthy: wasHealthy, FailingMillis: 60_000}
}

func (f *testFleet) healHost(host string) { f.agents[host].Unavailable, f.answers[host] = false, nil }

// reimageHost takes the value from a host. Its presence keeps its disk ID.
func (f *testFleet) reimageHost(host string) {
	eraseDisk(f.reports[host])
	f.setUpdated(host, false)
}

// editHost takes the value from a host that keeps its data directory.
func (f *testFleet) editHost(host string) {
	f.reports[host].Values[pushedKey] = oldValue
	f.setUpdated(host, false)
}

func (f *testFleet) setUpdated(host string, isUpdated bool) {
	record := f.Records[host]
	record.IsUpdated = isUpdated
	f.Records[host] = record
}

func (f *testFleet) revertRollout() {
	f.decide(func(decision *plan.Decision) error {
		return decision.RevertRollout(f.Rollout, f.targets, "operator", nil)
	})
}

func (f *testFleet) resumeCatchUps() {
	f.decide(func(decision *plan.Decision) error {
		decision.ResumeCatchUps(rolloutID, "operator")
		return nil
	})
}

// countChargedStages counts the open stages that hold a share of the limits.
func (f *testFleet) countChargedStages() int {
	return len(slices.DeleteFunc(f.state.ListStages(), func(stage *plan.Stage) bool { return stage.IsReleased }))
}

// runFor returns a transcript of the stages, reversals and ends, each with its second. It stops at the end of the rollout.
func (f *testFleet) runFor(seconds int) string {
	var lines []string
	if f.Rollout.ID == "" {
		f.queueRollout(f.Stages, f.Services, f.Zones)
		f.observeFleet()
		f.requestPermits()
	}
	for end, hadEnded := f.seconds+seconds, f.hasEnded(); f.seconds < end && f.hasEnded() == hadEnded; f.seconds++ {
		f.observeFleet()
		invited := f.stepGate(time.Duration(f.seconds)*time.Second, func(decision *plan.Decision) bool {
			line := f.recordDecision(decision)
			if line != "" {
				lines = append(lines, fmt.Sprintf("%ds %s", f.seconds, line))
			}
			return line == ""
		})
		for _, survey := range f.surveys {
			f.answerSurvey(survey)
		}
		for _, name := range invited {
			delete(f.lastRequests, name)
		}
		if !f.isCutOff {
			f.requestPermits()
		}
	}
	return strings.Join(lines, ", ")
}

func (f *testFleet) observeFleet() {
	previousRecordingID := f.Recording.ID
	// Every second has a new recording.
	f.Agents, f.Recording = rollout.NewAgents(0), new(*f.Recording)
	f.Agents.IsStopped, f.Recording.ID = f.isStopped, fmt.Sprint(f.seconds)
	for _, name := range slices.Sorted(maps.Keys(f.agents)) {
		f.Agents.AddAgent(f.agents[name])
	}
	if f.Signals != nil {
		f.Policy.Signals = cmp.Or(f.Policy.Signals, &spec.Signals{ErrorRate: "errors"})
	}
	if f.state.SetHalts(nil); f.IsHalted {
		f.state.SetHalts([]plan.Halt{{ID: "halt"}})
	}
	f.observeAgents(time.Duration(f.seconds)*time.Second, previousRecordingID)
}

// recordDecision returns the decision's line in the transcript, or "".
func (f *testFleet) recordDecision(decision *plan.Decision) string {
	if decision.Charge != nil {
		stage := decision.Charge.Stage
		for _, write := range stage.Writes {
			delete(f.lastRequests, write.Host)
			member := rollout.Member{Name: write.Host, Service: write.Service, Zone: write.Zone}
			f.Records[write.Host] = hostRecord{Member: member, Stage: stage.Indexes[rolloutID], IsListed: true, IsUpdated: f.Records[write.Host].IsUpdated}
		}
		if !stage.IsReverse {
			f.forwardStageCount++
		}
		return fmt.Sprint("stage ", len(stage.Writes))
	}
	for _, event := range decision.Events {
		if line := map[string]string{"reverted": "reverse", "completed": "finish", "revert_finished": "finish"}[event.Kind]; line != "" {
			return line
		}
	}
	return ""
}

func (f *testFleet) answerSurvey(survey *twinv1.Invitation) {
	for _, name := range survey.GetHosts() {
		report := &twinv1.HealthReport{Healthy: true, CpuMillicores: 500, PastCpuMillicores: 500}
		if f.answers[name] != nil {
			report = proto.CloneOf(f.answers[name])
		}
		report.Rollout, report.Stage, report.ClockMillis = survey.GetRollout(), survey.GetStage(), survey.GetSurvey().GetClockMillis()
		if !f.isFrozen[name] {
			f.agents[name].Reports = []*twinv1.HealthReport{report}
		}
	}
}

// requestPermits lets each connected agent that was invited or has changed ask, apply and confirm.
func (f *testFleet) requestPermits() {
	for _, name := range slices.Sorted(maps.Keys(f.agents)) {
		agent := f.agents[name]
		member, _ := f.Recording.FindMember(name)
		if known := f.state.GetHost(name); member.Zone == "" && known != nil {
			member.Zone = known.Zone
		}
		member.Name, member.Service = name, agent.GetService()
		report := f.getReport(member)
		if report.IsUnavailable = agent.GetUnavailable(); !f.isUnwritable[name] {
			report.Error = ""
		}
		request := requestKey{report.Identity, report.DiskID, report.Values[pushedKey], report.Error, report.IsUnavailable}
		if f.lastRequests[name] == request {
			continue
		}
		f.lastRequests[name] = request
		if write := f.sendReport(report); write != nil {
			f.applyPermit(report, write)
			f.sendReport(report)
		}
	}
}

func (f *testFleet) applyPermit(report *plan.Report, write *plan.Write) {
	if f.isUnwritable[report.Name] {
		report.Error = "read-only file system"
		return
	}
	applyWrite(report, write)
	if f.setUpdated(report.Name, !write.IsReverse); write.IsReverse {
		f.healHost(report.Name)
		return
	}
	f.sendReport(report)
	f.onApply(report.Name)
	report.IsUnavailable = f.agents[report.Name].GetUnavailable()
}

// describeState returns the rollout's reason, what it waits for, and why its catch-up has failed.
func (f *testFleet) describeState() string {
	text := f.Rollout.Reason + f.Rollout.WaitingFor
	for _, failure := range f.state.GetService("api").Failures {
		text += "failed catch-up: " + failure.Reason
	}
	return text
}

// expectRun checks the transcript of a run, and that the result of describeState then contains cause.
func (f *testFleet) expectRun(seconds int, expected, cause string) {
	f.Helper()
	if actual := f.runFor(seconds); actual != expected || !strings.Contains(f.describeState(), cause) {
		f.Errorf("transcript %q and state %q\nexpected   %q and %q", actual, f.describeState(), expected, cause)
	}
}

// expectFinish checks that the rollout and its catch-ups end, and that hostCount hosts then have the value.
func (f *testFleet) expectFinish(hostCount int) {
	f.Helper()
	f.runFor(2000)
	testsupport.AssertEqual(f.T, "hasEnded", f.hasEnded(), true)
	updated := slices.DeleteFunc(slices.Collect(maps.Values(f.Records)), func(record hostRecord) bool { return !record.IsUpdated })
	testsupport.AssertEqual(f.T, "updated hosts", len(updated), hostCount)
}
