package evidence

import (
	"math"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/plan"
)

const (
	// Surveys follow each other after a tenth of the bake, within these bounds, and after surveyTimePerHost for each host.
	minSurveyInterval = 250 * time.Millisecond
	maxSurveyInterval = 5 * time.Second
	surveyTimePerHost = 200 * time.Microsecond
	// surveyTimeout is how long a stage waits for the answer of a connected host, beyond twin's own delay.
	surveyTimeout = 3 * time.Second
)

// GetSurveySubject returns the rollout and the stage index that the surveys of a stage name. An agent keeps one answer for each rollout.
func GetSurveySubject(stage *plan.Stage) (rolloutID string, index uint32) {
	if stage.Rollout == "" {
		return "catch-up-" + stage.ID, 0
	}
	return stage.Rollout, uint32(stage.Indexes[stage.Rollout])
}

// surveyor asks the watched hosts for their health. A stage is judged as of the last survey that they have
// answered, so a machine that hangs while its link still seems open is no evidence.
type surveyor struct {
	// pending holds the surveys since answeredAt, oldest first.
	pending                []pendingSurvey
	lastSentAt, answeredAt time.Duration
}

// pendingSurvey has the highest Observation.Delay since it was sent. The survey and its answer may each have waited that long.
type pendingSurvey struct{ sentAt, maxDelay time.Duration }

func (s pendingSurvey) hasTimedOut(now time.Duration) bool {
	return now >= s.sentAt+surveyTimeout+2*s.maxDelay
}

// collectAnswers advances answeredAt to the last survey that every connected host has answered, or that has timed out.
func (s *surveyor) collectAnswers(o *Observation, watched []*watchedService) {
	oldestMillis := int64(math.MaxInt64)
	for _, service := range watched {
		for index := range service.hosts {
			if host := &service.hosts[index]; host.agent != nil {
				oldestMillis = min(oldestMillis, host.report.GetClockMillis())
			}
		}
	}
	for index := range s.pending {
		s.pending[index].maxDelay = max(s.pending[index].maxDelay, o.Delay)
	}
	for len(s.pending) > 0 && (s.pending[0].sentAt.Milliseconds() <= oldestMillis || s.pending[0].hasTimedOut(o.Clock)) {
		s.answeredAt, s.pending = s.pending[0].sentAt, s.pending[1:]
	}
}

// planSurvey returns the survey to send now, or nil. One follows the end of the bake at once.
func (s *surveyor) planSurvey(o *Observation, watched []*watchedService) *twinv1.Invitation {
	hostCount := 0
	for _, service := range watched {
		hostCount += len(service.hosts)
	}
	interval := max(min(o.GetBake()/10, maxSurveyInterval), minSurveyInterval, time.Duration(hostCount)*surveyTimePerHost)
	if o.Clock < s.lastSentAt+interval && (!o.IsBakeOver() || s.lastSentAt >= o.GetAppliedAt()+o.GetBake()) {
		return nil
	}
	s.lastSentAt, s.pending = o.Clock, append(s.pending, pendingSurvey{sentAt: o.Clock})
	healthyAt := o.getHealthyClock()
	survey := &twinv1.Invitation{
		Hosts: make([]string, 0, hostCount),
		Survey: &twinv1.Survey{
			ClockMillis: o.Clock.Milliseconds(), StageAgeMillis: (o.Clock - o.Stage.StartClock).Milliseconds(), HealthyAgeMillis: (o.Clock - healthyAt).Milliseconds(),
		},
	}
	survey.Rollout, survey.Stage = GetSurveySubject(o.Stage)
	for _, service := range watched {
		for index := range service.hosts {
			if host := &service.hosts[index]; host.agent != nil {
				survey.Hosts = append(survey.Hosts, host.name)
			}
		}
	}
	return survey
}
