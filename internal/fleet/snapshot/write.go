package snapshot

import (
	"bufio"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/telemetry"
)

// GetTelemetryFileName returns the file name for the format csv, csv.gz or parquet.
func GetTelemetryFileName(format string) (string, error) {
	if name := "telemetry." + format; slices.Contains(TelemetryFileNames, name) {
		return name, nil
	}
	return "", spec.Errorf("", 0, "format %q is not one of csv, csv.gz, parquet", format)
}

// WriteRecording writes the telemetry file, hosts.csv, machines.csv, calls.csv and service_metrics.csv into directory.
func (f *Fleet) WriteRecording(ctx context.Context, directory, telemetryFileName string) error {
	table := telemetry.Table{SampleCount: f.SampleCount, HasMemory: hasMemory(f.Services), AppendRows: f.appendTelemetryRows}
	if err := WriteTelemetry(ctx, directory, telemetryFileName, table); err != nil {
		return err
	}
	if !f.HasMachines() {
		if err := RemoveFile(filepath.Join(directory, MachinesFileName)); err != nil {
			return err
		}
	}
	return errors.Join(f.WriteHosts(directory), f.WriteCalls(directory), f.WriteServiceMetrics(directory))
}

// WriteTelemetry writes the telemetry file into directory, and removes those of the other formats.
func WriteTelemetry(ctx context.Context, directory, telemetryFileName string, table telemetry.Table) error {
	err := WriteFile(filepath.Join(directory, telemetryFileName), func(output io.Writer) error {
		return telemetry.WriteRows(ctx, output, telemetryFileName, table)
	})
	if err != nil {
		return err
	}
	for _, name := range TelemetryFileNames {
		if name == telemetryFileName {
			continue
		}
		if err := RemoveFile(filepath.Join(directory, name)); err != nil {
			return err
		}
	}
	return nil
}

// WriteCalls writes calls.csv into directory.
func (f *Fleet) WriteCalls(directory string) error {
	rows := [][]string{{"caller", "callee", "share", "kind", "caller_fraction"}}
	for _, call := range f.Calls {
		rows = append(rows, []string{
			f.Services[call.Caller].Name, f.Services[call.Callee].Name,
			call.Share.String(), call.Kind.String(), call.CallerFraction.String(),
		})
	}
	return writeCSV(filepath.Join(directory, CallsFileName), rows)
}

// WriteHosts writes hosts.csv and machines.csv into directory.
func (f *Fleet) WriteHosts(directory string) error {
	rows := [][]string{{"host", "service", "zone", "rack", "region", "capacity"}}
	if f.HasMachines() {
		rows[0] = append(rows[0], "machine", "request")
	}
	appendRow := func(host Host, serviceName string, placement []string) {
		zone := f.Zones[host.Zone]
		rows = append(rows, append([]string{host.Name, serviceName, zone.Name, host.Rack, zone.Region, host.Capacity.String()}, placement...))
	}
	for _, service := range f.Services {
		for _, slot := range service.Slots {
			appendRow(slot.Host, service.Name, f.formatPlacement(&service, &slot))
		}
	}
	for _, spare := range f.Spares {
		appendRow(spare, "", nil)
	}
	return errors.Join(writeCSV(filepath.Join(directory, HostsFileName), rows), f.writeMachines(directory))
}

func (f *Fleet) appendTelemetryRows(rows []telemetry.Row, sample int) []telemetry.Row {
	unixMilli := f.SampleTime(sample).UnixMilli()
	isDown := map[int]bool{}
	for i := range f.Services {
		service := &f.Services[i]
		clear(isDown)
		for _, failure := range service.Failures {
			if failure.FirstSample <= sample && sample <= failure.LastSample {
				isDown[failure.Slot] = true
			}
		}
		for index, cpu := range service.CPURow(sample) {
			if slot := &service.Slots[index]; slot.IsMember(sample) {
				rows = append(rows, telemetry.Row{UnixMilli: unixMilli, Host: slot.Name, CPU: cpu, Memory: slot.PeakMemory, IsDown: isDown[index]})
			}
		}
	}
	return rows
}

func writeCSV(path string, rows [][]string) error {
	return WriteFile(path, func(output io.Writer) error { return csv.NewWriter(output).WriteAll(rows) })
}

// WriteFile atomically replaces a file of a fleet directory with what writeContent produces. It
// creates the parent directories.
func WriteFile(path string, writeContent func(io.Writer) error) (err error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(path, renameio.WithPermissions(0o644), renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Cleanup()) }()
	buffered := bufio.NewWriter(file)
	if err := errors.Join(writeContent(buffered), buffered.Flush()); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return file.CloseAtomicallyReplace()
}
