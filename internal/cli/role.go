package cli

import (
	"net"
	"net/http"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

const monitoringFlagUsage = "address for /metrics, /healthz and /readyz over plain HTTP (default: none)"

// loadCredentials reads the directory that --credentials names, and checks its role.
func loadCredentials(directory string, expectedRole pki.Role) (*pki.Identity, error) {
	identity, err := pki.Load(directory)
	if err != nil {
		return nil, spec.Errorf("", 0, "--credentials: %v", err)
	}
	if role := identity.Subject().Role; role != expectedRole {
		return nil, spec.Errorf("", 0, "--credentials holds a certificate with the role %s; expected %s", role, expectedRole)
	}
	return identity, nil
}

// serveMonitoring serves handler on address, unless that is empty, until stop is called.
func serveMonitoring(address string, handler http.Handler) (stop func(), err error) {
	if address == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	monitoring := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = monitoring.Serve(listener) }()
	return func() { _ = monitoring.Close() }, nil
}

// validateAddresses checks the value of a flag that lists peers.
func validateAddresses(flagName string, addresses []string) error {
	for _, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return spec.Errorf("", 0, "--%s: %v", flagName, err)
		}
	}
	if len(addresses) == 0 {
		return spec.Errorf("", 0, "--%s needs at least one HOST:PORT", flagName)
	}
	return nil
}
