package wire

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kobaltline/twin/controller"
)

// Numbers of the length-delimited fields in the input messages.
const (
	inputStateField       = 3
	inputSettingsField    = 4
	inputObservationField = 5
	inputServiceField     = 6
	settingsCustomField   = 9

	autoscalerAlgorithmField = 8
	autoscalerMetricsField   = 6
	metricsReadyAgesField    = 5
	repairFailingField       = 3
	pusherRolloutField       = 1
	pusherMembershipField    = 2
	rolloutStagesField       = 10
	rolloutGroupsField       = 11
)

// Schema converts one role's input to and from its protobuf message.
type Schema[S, O any] struct {
	// Role is the role whose input this is.
	Role controller.Role

	appendBody       func(buffer []byte, settings *S, observation *O) []byte
	parseSettings    func(data []byte, settings *S) error
	parseObservation func(data []byte, observation *O) error
}

// The schemas of the roles.
var (
	Autoscaler = Schema[controller.AutoscalerSettings, controller.AutoscalerObservation]{
		controller.RoleAutoscaler, appendAutoscalerBody, parseAutoscalerSettings, parseAutoscalerObservation,
	}
	Repair = Schema[[]controller.RepairSettings, controller.RepairObservation]{
		controller.RoleRepair, appendRepairBody, parseRepairSettings, parseRepairObservation,
	}
	Pusher = Schema[controller.PusherSettings, controller.PusherObservation]{
		controller.RolePusher, appendPusherBody, parsePusherSettings, parsePusherObservation,
	}
	NodeAutoscaler = Schema[controller.NodeAutoscalerSettings, controller.NodeAutoscalerObservation]{
		controller.RoleNodeAutoscaler, appendNodeAutoscalerBody, parseNodeAutoscalerSettings, parseNodeAutoscalerObservation,
	}
)

// AppendInput appends the protobuf encoding of input to buffer.
func (s Schema[S, O]) AppendInput(buffer []byte, input *controller.Input[S, O]) []byte {
	buffer = appendScalars(buffer, input.Now, int64(input.Seed))
	buffer = appendBytes(buffer, inputStateField, input.State)
	buffer = s.appendBody(buffer, &input.Settings, &input.Observation)
	return appendBytes(buffer, inputServiceField, input.Service)
}

// ParseInput overwrites input with the message in data. input.State aliases data.
func (s Schema[S, O]) ParseInput(data []byte, input *controller.Input[S, O]) error {
	*input = controller.Input[S, O]{}
	values, err := parseMessage(data, func(field protowire.Number, value []byte) error {
		switch field {
		case inputStateField:
			input.State = value[:len(value):len(value)]
		case inputServiceField:
			input.Service = string(value)
		case inputSettingsField:
			return s.parseSettings(value, &input.Settings)
		case inputObservationField:
			return s.parseObservation(value, &input.Observation)
		}
		return nil
	})
	input.Now, input.Seed = values[1], uint32(values[2])
	return err
}

// appendSettings appends a settings message whose other fields are varints.
func appendSettings(buffer []byte, custom controller.CustomSettings, values ...int64) []byte {
	buffer, start := beginMessage(buffer, inputSettingsField)
	buffer = appendScalars(buffer, values...)
	return endMessage(appendBytes(buffer, settingsCustomField, string(custom)), start)
}

func parseSettings(data []byte) (values scalars, custom controller.CustomSettings, err error) {
	values, err = parseMessage(data, func(field protowire.Number, value []byte) error {
		if field == settingsCustomField {
			custom = controller.CustomSettings(value)
		}
		return nil
	})
	return values, custom, err
}

func appendRepairBody(buffer []byte, settings *[]controller.RepairSettings, o *controller.RepairObservation) []byte {
	for _, s := range *settings {
		buffer = appendSettings(buffer, s.Custom, encodeBool(s.Enabled), s.ProbePeriod,
			int64(s.FailureThreshold), s.StartupGrace, s.Backoff, s.MaxBackoff, int64(s.RestartsBeforeReimage), s.MaxUnhealthy)
	}
	buffer, start := beginMessage(buffer, inputObservationField)
	buffer = appendScalars(buffer, int64(o.Hosts), int64(o.Repairing))
	for _, h := range o.Failing {
		buffer = appendScalarMessage(buffer, repairFailingField, int64(h.Host), int64(h.SettingsIndex), h.FailingSince,
			encodeBool(h.Starting), h.StartedAt, encodeBool(h.Unreachable), int64(h.Restarts), int64(h.Reimages), h.LastRepairAt)
	}
	return endMessage(buffer, start)
}

func parseRepairSettings(data []byte, settings *[]controller.RepairSettings) error {
	v, custom, err := parseSettings(data)
	*settings = append(*settings, controller.RepairSettings{
		Enabled: v[1] != 0, ProbePeriod: v[2], FailureThreshold: int(v[3]), StartupGrace: v[4],
		Backoff: v[5], MaxBackoff: v[6], RestartsBeforeReimage: int(v[7]), MaxUnhealthy: v[8], Custom: custom,
	})
	return err
}

func parseRepairObservation(data []byte, observation *controller.RepairObservation) error {
	values, err := parseMessage(data, func(field protowire.Number, value []byte) error {
		if field != repairFailingField {
			return nil
		}
		v, err := parseMessage(value, nil)
		observation.Failing = append(observation.Failing, controller.FailingHost{
			Host: int(v[1]), SettingsIndex: int(v[2]), FailingSince: v[3], Starting: v[4] != 0, StartedAt: v[5],
			Unreachable: v[6] != 0, Restarts: int(v[7]), Reimages: int(v[8]), LastRepairAt: v[9],
		})
		return err
	})
	observation.Hosts, observation.Repairing = int(values[1]), int(values[2])
	return err
}

func appendPusherBody(buffer []byte, s *controller.PusherSettings, o *controller.PusherObservation) []byte {
	buffer = appendSettings(buffer, s.Custom, s.MaxErrorRate, encodeBool(s.AutoRollback), s.MembershipDebounce)
	buffer, start := beginMessage(buffer, inputObservationField)
	if o.Rollout != nil {
		buffer = appendRollout(buffer, o.Rollout)
	}
	for _, change := range o.Membership {
		buffer = appendScalarMessage(buffer, pusherMembershipField, int64(change.Service), change.Since)
	}
	return endMessage(buffer, start)
}

func appendRollout(buffer []byte, r *controller.Rollout) []byte {
	buffer, start := beginMessage(buffer, pusherRolloutField)
	buffer = appendScalars(buffer, int64(r.StagesStarted), encodeBool(r.Reversing), int64(r.InFlight), r.AppliedAt,
		int64(r.ReverseStagesStarted), r.ReverseBake, r.ErrorIncrease, int64(r.MaxStageHosts), r.MaxServiceShare)
	for _, stage := range r.Stages {
		buffer = appendScalarMessage(buffer, rolloutStagesField, int64(stage.Budget), stage.Bake)
	}
	for _, g := range r.Groups {
		buffer = appendScalarMessage(buffer, rolloutGroupsField,
			int64(g.Service), int64(g.Zone), int64(g.Hosts), int64(g.Updated), int64(g.Reserved))
	}
	return endMessage(buffer, start)
}

func parsePusherSettings(data []byte, settings *controller.PusherSettings) error {
	v, custom, err := parseSettings(data)
	*settings = controller.PusherSettings{MaxErrorRate: v[1], AutoRollback: v[2] != 0, MembershipDebounce: v[3], Custom: custom}
	return err
}

func parsePusherObservation(data []byte, observation *controller.PusherObservation) error {
	_, err := parseMessage(data, func(field protowire.Number, value []byte) error {
		switch field {
		case pusherRolloutField:
			observation.Rollout = new(controller.Rollout)
			return parseRollout(value, observation.Rollout)
		case pusherMembershipField:
			v, err := parseMessage(value, nil)
			observation.Membership = append(observation.Membership, controller.MembershipChange{Service: int(v[1]), Since: v[2]})
			return err
		}
		return nil
	})
	return err
}

func parseRollout(data []byte, rollout *controller.Rollout) error {
	var stages []controller.Stage
	var groups []controller.HostGroup
	v, err := parseMessage(data, func(field protowire.Number, value []byte) error {
		v, err := parseMessage(value, nil)
		switch field {
		case rolloutStagesField:
			stages = append(stages, controller.Stage{Budget: int(v[1]), Bake: v[2]})
		case rolloutGroupsField:
			groups = append(groups, controller.HostGroup{
				Service: int(v[1]), Zone: int(v[2]), Hosts: int(v[3]), Updated: int(v[4]), Reserved: int(v[5]),
			})
		default:
			return nil
		}
		return err
	})
	*rollout = controller.Rollout{
		Stages: stages, Groups: groups, StagesStarted: int(v[1]), Reversing: v[2] != 0, InFlight: int(v[3]),
		AppliedAt: v[4], ReverseStagesStarted: int(v[5]), ReverseBake: v[6], ErrorIncrease: v[7],
		MaxStageHosts: int(v[8]), MaxServiceShare: v[9],
	}
	return err
}
