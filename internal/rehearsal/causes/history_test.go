package causes

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
)

// newActivity returns an activity of a service of ten hosts.
func newActivity(minute int, kind model.RecordKind, reason model.Reason, slots ...int32) model.Activity {
	return model.Activity{Time: sim.Time(minute) * sim.Time(spec.Minute), Kind: kind, Reason: reason, Slots: slots, Total: 10}
}

func TestTheLastNodeHasTheCausesThatWroteItsHosts(t *testing.T) {
	const none = model.ReasonNone
	restart := newActivity(1, model.RecordRestart, model.ReasonHung, 0, 1)
	scaleUp := newActivity(1, model.RecordScaleUp, model.ReasonDemand, 10)
	for _, test := range []struct {
		name       string
		activities []model.Activity
		expected   string
	}{
		{"a restart leaves hosts unready, however long ago", []model.Activity{
			restart, newActivity(50, model.RecordScaleUp, model.ReasonUnreadyHosts, 10),
		}, "repair.restart at 1m"},
		{"the restarted hosts are ready again, and others were lost", []model.Activity{
			restart, newActivity(2, model.RecordHostsReady, none, 0, 1), newActivity(5, model.RecordHostsFailed, model.ReasonLost, 2, 3),
			newActivity(6, model.RecordScaleUp, model.ReasonUnreadyHosts, 10),
		}, ""},
		{"a new host is killed while it starts", []model.Activity{
			scaleUp, newActivity(21, model.RecordHostsStarted, none, 10), newActivity(24, model.RecordRestart, model.ReasonStarting, 10),
		}, "autoscaler.scale_up at 1m"},
		{"a leak ends the process of a new host", []model.Activity{
			scaleUp, newActivity(2, model.RecordHostsStarted, none, 10), newActivity(3, model.RecordHostsReady, none, 10),
			newActivity(5, model.RecordHostsFailed, model.ReasonCrashed, 10), newActivity(6, model.RecordRestart, model.ReasonCrashed, 10),
		}, ""},
		{"a stage restarts a host", []model.Activity{
			newActivity(1, model.RecordConfigPush, none, 0), newActivity(2, model.RecordConfigPush, none, 1),
			newActivity(4, model.RecordRestart, model.ReasonStarting, 0),
		}, "pusher.stage at 1m"},
		{"a stage reloads hosts that stay ready", []model.Activity{
			newActivity(1, model.RecordConfigPush, none, 0, 1), newActivity(2, model.RecordScaleUp, model.ReasonUnreadyHosts, 10),
		}, ""},
		{"only a host that has started changes the membership", []model.Activity{
			scaleUp, newActivity(2, model.RecordScaleUp, model.ReasonDemand, 11), newActivity(5, model.RecordHostsStarted, none, 10),
			newActivity(6, model.RecordMembershipPush, none),
		}, "autoscaler.scale_up at 1m"},
		{"probes queue behind an overload", []model.Activity{
			newActivity(1, model.RecordOverload, model.ReasonDemand), newActivity(30, model.RecordRestart, model.ReasonOverloaded, 0),
		}, "traffic.overload at 1m"},
		{"retries sustain an overload", []model.Activity{
			newActivity(1, model.RecordOverload, model.ReasonRetries), newActivity(4, model.RecordOverload, none),
		}, "traffic.retry at 4m"},
	} {
		nodes := newHistory(0, test.activities, spec.Minute, sim.Time(spec.Hour)).nodes
		var actual []string
		for _, cause := range nodes[len(nodes)-1].causes {
			if cause != nil {
				actual = append(actual, fmt.Sprintf("%s at %s", cause.Kind, spec.Duration(cause.Activity.Time)))
			}
		}
		if strings.Join(actual, ", ") != test.expected {
			t.Errorf("%s: causes are %q, expected %q", test.name, actual, test.expected)
		}
	}
}
