package snapshot

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
)

// Names of the files in a fleet directory.
const (
	HostsFileName    = "hosts.csv"
	MachinesFileName = "machines.csv"
	CallsFileName    = "calls.csv"
	MetricsFileName  = "service_metrics.csv"
	ConfigFileName   = "fleet.yaml"
	ImportedFileName = "imported.yaml"
)

// TelemetryFileNames lists the names under which twin writes the one telemetry file of a fleet directory.
var TelemetryFileNames = []string{"telemetry.csv", "telemetry.csv.gz", "telemetry.parquet"}

// fleetFiles holds the paths of a fleet directory's files; an absent optional file has an empty path.
type fleetFiles struct {
	hosts, machines, calls, telemetry, metrics, config, imported string
	// ignored holds the names of the files that resemble an absent optional file.
	ignored []string
}

func findFleetFiles(directory string) (fleetFiles, error) {
	listing, err := listDirectory(directory)
	if err != nil {
		return fleetFiles{}, err
	}
	files := fleetFiles{
		hosts:     listing.takeFile(true, listTableNames(HostsFileName)),
		machines:  listing.takeFile(false, listTableNames(MachinesFileName)),
		calls:     listing.takeFile(false, listTableNames(CallsFileName)),
		metrics:   listing.takeFile(false, listTableNames(MetricsFileName)),
		config:    listing.takeFile(false, []string{ConfigFileName, "fleet.yml", "fleet.yaml.txt", "fleet.yml.txt"}),
		imported:  listing.takeFile(false, []string{ImportedFileName}),
		telemetry: listing.takeFile(true, append(listTableNames(TelemetryFileNames[0]), TelemetryFileNames...)),
	}
	files.ignored = listing.ignored
	return files, listing.err
}

// listTableNames returns the name of a CSV file, and the names that editors and spreadsheets make of it.
func listTableNames(name string) []string {
	stem := strings.TrimSuffix(name, ".csv")
	return []string{name, name + ".gz", name + ".txt", name + ".csv", stem + ".tsv", stem + ".tsv.gz"}
}

// directoryListing finds files in a fleet directory, and keeps the first error.
type directoryListing struct {
	directory string
	entries   []os.DirEntry
	ignored   []string
	err       error
}

func listDirectory(directory string) (*directoryListing, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, spec.Errorf("", 0, "cannot read the fleet directory: %v", err)
	}
	return &directoryListing{directory: directory, entries: entries}, nil
}

var separatorReplacer = strings.NewReplacer("-", "_", " ", "_")

// takeFile returns the path of the one file that has one of names, in any letter case, or an empty path.
func (l *directoryListing) takeFile(isRequired bool, names []string) string {
	var matches, similar []string
	stem, _, _ := strings.Cut(names[0], ".")
	for _, entry := range l.entries {
		name := separatorReplacer.Replace(strings.ToLower(entry.Name()))
		entryStem, _, _ := strings.Cut(name, ".")
		_, isMisspelled := spec.FindIntendedName(entryStem, []string{stem})
		if slices.Contains(names, name) {
			matches = append(matches, entry.Name())
		} else if (isMisspelled || strings.HasPrefix(entryStem, stem)) && !entry.IsDir() {
			similar = append(similar, entry.Name())
		}
	}
	switch {
	case len(matches) == 1:
		return filepath.Join(l.directory, matches[0])
	case len(matches) > 1:
		l.failf("the fleet directory has %s; keep one", strings.Join(matches, " and "))
	case !isRequired:
		l.ignored = append(l.ignored, similar...)
	case len(similar) > 0:
		l.failf("the fleet directory has no %s; rename or convert %s", describeNames(names), similar[0])
	default:
		l.failf("the fleet directory has no %s", describeNames(names))
	}
	return ""
}

// describeNames lists the documented ones of a file's names.
func describeNames(names []string) string {
	if names[0] == TelemetryFileNames[0] {
		return strings.Join(TelemetryFileNames, " or ")
	}
	return names[0]
}

func (l *directoryListing) failf(format string, arguments ...any) {
	l.err = cmp.Or(l.err, spec.Errorf(l.directory, 0, format, arguments...))
}
