package telemetry

import (
	"net"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// ambiguousHost marks a folded name that several hosts share.
const ambiguousHost = -1

// HostIndex maps the host names of hosts.csv to consecutive indexes.
type HostIndex struct {
	names        []string
	byName       map[string]int32
	byFoldedName map[string]int32
}

func foldHostName(name string) string { return strings.ToLower(norm.NFC.String(name)) }

// NewHostIndex numbers the hosts of services, then the spares.
func NewHostIndex(hosts, spares []string) HostIndex {
	names := slices.Concat(hosts, spares)
	index := HostIndex{names, make(map[string]int32, len(names)), make(map[string]int32, len(names))}
	for host, name := range names {
		index.byName[name] = int32(host)
		folded := foldHostName(name)
		if _, isShared := index.byFoldedName[folded]; isShared {
			host = ambiguousHost
		}
		index.byFoldedName[folded] = int32(host)
	}
	return index
}

// FindHost resolves a name from telemetry. Without an exact match it ignores letter case, as DNS
// does, and then a port after the name.
func (x HostIndex) FindHost(field []byte) (host int32, found bool) {
	if host, found = x.byName[string(field)]; found {
		return host, true
	}
	folded := foldHostName(string(field))
	if host, found = x.byFoldedName[folded]; found {
		return host, host != ambiguousHost
	}
	if withoutPort, _, err := net.SplitHostPort(string(field)); err == nil {
		return x.FindHost([]byte(withoutPort))
	}
	return 0, false
}
