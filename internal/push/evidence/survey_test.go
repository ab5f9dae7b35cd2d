package evidence

import (
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestSurveyDoesNotTimeOutWhileTheLeaderIsBehind(t *testing.T) {
	watched := []*watchedService{{hosts: []observedHost{{agent: &twinv1.HostPresence{Instance: "silent"}}}}}
	s := surveyor{pending: []pendingSurvey{{sentAt: time.Second}}}
	for _, step := range []struct{ clock, delay, expected time.Duration }{{10, 9, 0}, {21, 0, 0}, {22, 0, 1}} {
		s.collectAnswers(&Observation{Clock: step.clock * time.Second, Delay: step.delay * time.Second}, watched)
		testsupport.AssertEqual(t, "time of the last finished survey", s.answeredAt, step.expected*time.Second)
	}
}
