package wire

import "github.com/kobaltline/twin/controller"

func appendNodeAutoscalerBody(buffer []byte, s *controller.NodeAutoscalerSettings, o *controller.NodeAutoscalerObservation) []byte {
	buffer = appendSettings(buffer, s.Custom, encodeBool(s.Enabled), s.MinUtilization, s.Headroom, s.ScaleDownDelay, s.MaxRemoving, int64(s.MaxMachines))
	return appendScalarMessage(buffer, inputObservationField, int64(o.Ready), int64(o.Unreachable), int64(o.Launching), int64(o.Removing),
		int64(o.Reimaging), o.Capacity, o.Placed, o.Pending, o.PendingAge)
}

func parseNodeAutoscalerSettings(data []byte, settings *controller.NodeAutoscalerSettings) error {
	v, custom, err := parseSettings(data)
	*settings = controller.NodeAutoscalerSettings{
		Enabled: v[1] != 0, MinUtilization: v[2], Headroom: v[3], ScaleDownDelay: v[4], MaxRemoving: v[5], MaxMachines: int(v[6]), Custom: custom,
	}
	return err
}

func parseNodeAutoscalerObservation(data []byte, observation *controller.NodeAutoscalerObservation) error {
	v, err := parseMessage(data, nil)
	*observation = controller.NodeAutoscalerObservation{
		Ready: int(v[1]), Unreachable: int(v[2]), Launching: int(v[3]), Removing: int(v[4]), Reimaging: int(v[5]),
		Capacity: v[6], Placed: v[7], Pending: v[8], PendingAge: v[9],
	}
	return err
}
