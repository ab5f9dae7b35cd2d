package rollout

import (
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/health"
)

const (
	// Surveys follow each other after a tenth of the bake, within these bounds, and at most
	// surveyedHostsPerMilli hosts are asked per millisecond.
	minSurveyInterval     controller.Millis = 250
	maxSurveyInterval     controller.Millis = 5000
	surveyedHostsPerMilli                   = 5
	// surveyTimeout is how long a stage waits for the answer of a connected host.
	surveyTimeout controller.Millis = 3000
)

// GetWarmupTime returns the first part of a stage of the given age, which a host leaves out of its mean CPU.
// It is the same on all hosts, so that they measure the same demand.
func GetWarmupTime(stageAge time.Duration) time.Duration { return min(stageAge/2, 150*time.Second) }

// surveyor asks the watched hosts for their health. A stage is judged as of the last survey that they have
// answered, so a machine that hangs while its link still seems open is no evidence.
type surveyor struct {
	// next is the survey to send, or nil.
	next *twinv1.Invitation
	// sentAt holds the times of the surveys since answeredAt, in rising order.
	sentAt                 []controller.Millis
	lastSentAt, answeredAt controller.Millis
}

// TakeSurvey returns the survey that the caller must send after a planning step, or nil.
func (p *Planner) TakeSurvey() *twinv1.Invitation {
	survey := p.surveys.next
	p.surveys.next = nil
	return survey
}

// GetSignalWindow returns the times for a reading of the signals as of the last planning step, which had observation.
func (p *Planner) GetSignalWindow(observation *Observation) SignalWindow {
	return SignalWindow{
		StageStartedAt: p.checkpoint.StageStartedAt, AppliedAt: p.checkpoint.AppliedAt, Now: p.checkpoint.Now,
		Bake: max(observation.Rollout.GetCurrentBake(observation.Policy), spec.Millisecond),
	}
}

// assessStage judges the current forward stage, as of the older of the last answered survey and the last reading of the signals.
func (p *Planner) assessStage(hosts *hostInventory) assessment {
	checkpoint, watched := &p.checkpoint, hosts.listWatchedServices()
	bake := hosts.Rollout.GetCurrentBake(hosts.Policy)
	p.surveys.collectAnswers(checkpoint.Now, hosts.findOldestAnswer(watched))
	p.scheduleSurvey(hosts.Rollout, watched, int64(bake))
	builder := evidenceBuilder{hostInventory: hosts, now: checkpoint.Now, answeredAt: p.surveys.answeredAt, lifecycleClock: checkpoint.LifecycleClock}
	builder.stageAge = checkpoint.Now - checkpoint.StageStartedAt
	judgedAt := p.surveys.answeredAt
	if hosts.Signals != nil {
		judgedAt = min(judgedAt, hosts.Signals.ReadAt)
	}
	builder.stage = health.Stage{
		Elapsed: spec.Duration(judgedAt - checkpoint.AppliedAt), Bake: max(bake, spec.Millisecond),
		IsRepeat: checkpoint.IsRepeat && hosts.stoppedCount == 0, Suspects: decodeSuspects(checkpoint.Suspects, watched),
	}
	result := builder.assessStage(watched, checkpoint.ConfirmedCount)
	checkpoint.Measurements = result.measurements
	return result
}

// collectAnswers advances answeredAt to the last survey that every host has answered, or that has timed out.
func (s *surveyor) collectAnswers(now, oldestAnswer controller.Millis) {
	for len(s.sentAt) > 0 && s.sentAt[0] <= max(oldestAnswer, now-surveyTimeout) {
		s.answeredAt, s.sentAt = s.sentAt[0], s.sentAt[1:]
	}
}

func (p *Planner) scheduleSurvey(r *Rollout, watched []*serviceInventory, bake controller.Millis) {
	s, now, bakeEnd := &p.surveys, p.checkpoint.Now, p.checkpoint.AppliedAt+bake
	hostCount := 0
	for _, service := range watched {
		hostCount += len(service.hosts)
	}
	interval := max(min(bake/10, maxSurveyInterval), minSurveyInterval, int64(hostCount/surveyedHostsPerMilli))
	if now < s.lastSentAt+interval && (now < bakeEnd || s.lastSentAt >= bakeEnd) {
		return
	}
	s.lastSentAt, s.sentAt = now, append(s.sentAt, now)
	s.next = &twinv1.Invitation{
		Rollout: r.ID, Stage: uint32(r.CountStages() - 1), Hosts: make([]string, 0, hostCount),
		Survey: &twinv1.Survey{ClockMillis: now, StageAgeMillis: now - p.checkpoint.StageStartedAt},
	}
	for _, service := range watched {
		for index := range service.hosts {
			if host := &service.hosts[index]; host.agent.GetInstance() != "" {
				s.next.Hosts = append(s.next.Hosts, host.record.Name)
			}
		}
	}
}
