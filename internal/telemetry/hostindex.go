package telemetry

import (
	"net"

	"golang.org/x/text/unicode/norm"
)

// HostIndex maps the host names of hosts.csv to consecutive indexes.
type HostIndex map[string]int32

// NewHostIndex numbers the hosts of services, then the spares.
func NewHostIndex(hosts, spares []string) HostIndex {
	index := make(HostIndex, len(hosts)+len(spares))
	for _, names := range [][]string{hosts, spares} {
		for _, name := range names {
			index[name] = int32(len(index))
		}
	}
	return index
}

// FindHost resolves a name from telemetry. A port after the name is ignored unless hosts.csv has it too.
func (x HostIndex) FindHost(field []byte) (host int32, found bool) {
	if host, found = x[string(field)]; found {
		return host, true
	}
	name := norm.NFC.String(string(field))
	if host, found = x[name]; found {
		return host, true
	}
	if withoutPort, _, err := net.SplitHostPort(name); err == nil {
		host, found = x[withoutPort]
	}
	return host, found
}
