package wire

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kobaltline/twin/controller"
)

func appendAutoscalerBody(buffer []byte, s *controller.AutoscalerSettings, o *controller.AutoscalerObservation) []byte {
	buffer, start := beginMessage(buffer, inputSettingsField)
	buffer = appendScalars(buffer, encodeBool(s.Enabled), s.Period, s.TargetCPU, s.Tolerance,
		s.ScaleDownWindow, int64(s.MinHosts), int64(s.MaxHosts))
	buffer = appendBytes(buffer, autoscalerAlgorithmField, s.Algorithm)
	buffer = endMessage(appendBytes(buffer, settingsCustomField, string(s.Custom)), start)

	buffer, start = beginMessage(buffer, inputObservationField)
	buffer = appendScalars(buffer, int64(o.Ready), int64(o.Unready), int64(o.Missing), int64(o.Pending), o.CPU)
	if o.Metrics != nil {
		buffer = appendMetrics(buffer, o.Metrics)
	}
	return endMessage(buffer, start)
}

func appendMetrics(buffer []byte, m *controller.ServiceMetrics) []byte {
	buffer, start := beginMessage(buffer, autoscalerMetricsField)
	buffer = appendScalars(buffer, m.Requests, m.Concurrency, m.Memory, m.Latency)
	if len(m.ReadyAges) == 0 {
		return endMessage(buffer, start)
	}
	buffer, agesStart := beginMessage(buffer, metricsReadyAgesField)
	for _, age := range m.ReadyAges {
		buffer = protowire.AppendVarint(buffer, uint64(age))
	}
	return endMessage(endMessage(buffer, agesStart), start)
}

func parseAutoscalerSettings(data []byte, settings *controller.AutoscalerSettings) error {
	var algorithm string
	var custom controller.CustomSettings
	v, err := parseMessage(data, func(field protowire.Number, value []byte) error {
		switch field {
		case autoscalerAlgorithmField:
			algorithm = string(value)
		case settingsCustomField:
			custom = controller.CustomSettings(value)
		}
		return nil
	})
	*settings = controller.AutoscalerSettings{
		Enabled: v[1] != 0, Algorithm: algorithm, Period: v[2], TargetCPU: v[3], Tolerance: v[4],
		ScaleDownWindow: v[5], MinHosts: int(v[6]), MaxHosts: int(v[7]), Custom: custom,
	}
	return err
}

func parseAutoscalerObservation(data []byte, observation *controller.AutoscalerObservation) error {
	var metrics *controller.ServiceMetrics
	v, err := parseMessage(data, func(field protowire.Number, value []byte) (err error) {
		if field == autoscalerMetricsField {
			metrics, err = parseMetrics(value)
		}
		return err
	})
	*observation = controller.AutoscalerObservation{
		Ready: int(v[1]), Unready: int(v[2]), Missing: int(v[3]), Pending: int(v[4]), CPU: v[5], Metrics: metrics,
	}
	return err
}

func parseMetrics(data []byte) (*controller.ServiceMetrics, error) {
	var ages []controller.Millis
	v, err := parseMessage(data, func(field protowire.Number, packed []byte) error {
		for field == metricsReadyAgesField && len(packed) > 0 {
			age, size := protowire.ConsumeVarint(packed)
			if size < 0 {
				return protowire.ParseError(size)
			}
			ages, packed = append(ages, int64(age)), packed[size:]
		}
		return nil
	})
	return &controller.ServiceMetrics{Requests: v[1], Concurrency: v[2], Memory: v[3], Latency: v[4], ReadyAges: ages}, err
}
