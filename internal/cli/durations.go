package cli

import (
	"math"
	"time"

	"github.com/VictoriaMetrics/metricsql"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kobaltline/twin/api/spec"
)

// prometheusDuration is a flag in the spelling of Go (7.5s), of PromQL (1d) or of Prometheus's API (7.5).
type prometheusDuration time.Duration

func (d *prometheusDuration) Type() string { return "duration" }

func (d *prometheusDuration) String() string {
	if *d == 0 {
		return "0"
	}
	return time.Duration(*d).String()
}

func (d *prometheusDuration) Set(text string) error {
	if parsed, err := time.ParseDuration(text); err == nil {
		*d = prometheusDuration(parsed)
		return nil
	}
	milliseconds, err := metricsql.PositiveDurationValue(text, 0)
	*d = prometheusDuration(time.Duration(min(milliseconds, math.MaxInt64/int64(time.Millisecond))) * time.Millisecond)
	return err
}

// longDurationFlag is a duration flag that also takes PromQL's days, weeks and years. A number without a unit stays
// an error, because --validity 90 may mean days.
type longDurationFlag struct{ pflag.Value }

func (f longDurationFlag) Set(text string) error {
	if parsed, err := spec.ParseLongDuration(text); err == nil {
		text = parsed.Standard().String()
	}
	return f.Value.Set(text)
}

// acceptLongDurations makes each duration flag of command and its descendants a longDurationFlag.
func acceptLongDurations(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if flag.Value.Type() != "duration" {
			return
		}
		if flag.Value = (longDurationFlag{flag.Value}); flag.DefValue == "0s" {
			flag.DefValue = "0" // The help omits a zero default of another type only in this spelling.
		}
	})
	for _, child := range command.Commands() {
		acceptLongDurations(child)
	}
}
