package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/telemetry"
)

// recordingFlags are the flags of the commands that write a fleet directory.
type recordingFlags struct {
	outputDirectory string
	format          string
	end             string
	interval        time.Duration
}

func (f *recordingFlags) register(command *cobra.Command, defaultFormat string) {
	flags := command.Flags()
	flags.StringVar(&f.outputDirectory, "out", "", "fleet directory to write")
	flags.StringVar(&f.format, "format", defaultFormat, "telemetry format: csv, csv.gz or parquet")
	flags.StringVar(&f.end, "end", "now", "end of the recording, in RFC 3339 or Unix time")
	f.interval = 30 * time.Second
	flags.Var((*prometheusDuration)(&f.interval), "interval", "time between samples, from 10s to 5m")
	cobra.CheckErr(command.MarkFlagRequired("out"))
}

// parseValues returns the end of the recording and the name of the telemetry file.
func (f *recordingFlags) parseValues() (end time.Time, telemetryFileName string, err error) {
	if end = time.Now(); f.end != "now" {
		if end, err = telemetry.ParseTime(f.end); err != nil {
			return end, "", spec.Errorf("", 0, "--end: %v", err)
		}
	}
	telemetryFileName, err = snapshot.GetTelemetryFileName(f.format)
	return end, telemetryFileName, err
}

// fleetSummary is the result of a command that writes a fleet directory.
type fleetSummary struct {
	Directory    string    `json:"directory"`
	HostCount    int       `json:"hosts"`
	SpareCount   int       `json:"spares"`
	MachineCount int       `json:"machines,omitempty"`
	ServiceCount int       `json:"services"`
	CallCount    int       `json:"calls"`
	Start        time.Time `json:"start"`
	End          time.Time `json:"end"`
}

func summarizeFleet(directory string, fleet *snapshot.Fleet) fleetSummary {
	return fleetSummary{
		Directory: directory, HostCount: fleet.HostCount() - len(fleet.Spares), SpareCount: len(fleet.Spares), MachineCount: len(fleet.Machines),
		ServiceCount: len(fleet.Services), CallCount: len(fleet.Calls), Start: fleet.SampleTime(0), End: fleet.EndTime(),
	}
}

func (s fleetSummary) writeText(output io.Writer) {
	capacity := fmt.Sprintf("and %d spares", s.SpareCount)
	if s.MachineCount > 0 {
		capacity = fmt.Sprintf("on %d machines", s.MachineCount)
	}
	fmt.Fprintf(output, "Wrote %s: %d hosts %s, %d services, %d calls, from %s to %s\n", s.Directory,
		s.HostCount, capacity, s.ServiceCount, s.CallCount, s.Start.Format(time.RFC3339), s.End.Format(time.RFC3339))
}

func newFleetGenerateCommand() *cobra.Command {
	var options generator.Options
	var recording recordingFlags
	command := &cobra.Command{
		Use:     "generate --out FLEET_DIR",
		Short:   "Write a synthetic fleet directory, with sample changes in changes/",
		Example: "  twin fleet generate --hosts 40000 --services 3000 --calls 60000 --out fleet",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar((*string)(&options.Profile), "profile", string(generator.ProfileCalm),
		"calm, busy (near its limits) or incident (overloaded, with a default --interval of 10s)")
	flags.IntVar(&options.HostCount, "hosts", 400, "hosts of services; spares are added")
	flags.IntVar(&options.ServiceCount, "services", 0, "services (default: 3 for every 40 hosts)")
	flags.IntVar(&options.CallCount, "calls", 0, "call edges (default: up to 20 for each service)")
	flags.IntVar(&options.MachineCount, "machines", 0, "shared machines on which the hosts are instances, instead of spares")
	flags.IntVar(&options.PlatformHostCount, "platform-hosts", 0, "fleet size to which the platform's rates grow above 40,000 hosts (default: --hosts)")
	flags.Uint64Var(&options.Seed, "seed", 1, "random seed")
	recording.register(command, "csv")
	command.RunE = func(command *cobra.Command, _ []string) error {
		end, telemetryFileName, err := recording.parseValues()
		if err != nil {
			return err
		}
		options.End = end
		if flags.Changed("interval") {
			options.Interval = recording.interval
		}
		if !flags.Changed("services") {
			options.ServiceCount = max(options.HostCount*3/40, min(options.HostCount, 6))
		}
		if !flags.Changed("calls") {
			options.CallCount = options.ServiceCount * min(20, max(1, options.ServiceCount/10))
		}
		fleet, err := generator.Generate(command.Context(), options)
		if err != nil {
			return err
		}
		if err := fleet.WriteDirectory(command.Context(), recording.outputDirectory, telemetryFileName); err != nil {
			return err
		}
		summary := summarizeFleet(recording.outputDirectory, &fleet.Fleet)
		return printResult(command, summary, summary.writeText)
	}
	return command
}
