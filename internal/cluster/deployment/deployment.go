// Package deployment creates the files of a new cluster: the certificate
// authority, each role's credentials, the servers' initial ledgers and an
// operator's client configuration.
package deployment

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// Directory is the root of a cluster's files.
type Directory string

// Join returns a path inside the directory.
func (d Directory) Join(elements ...string) string {
	return filepath.Join(append([]string{string(d)}, elements...)...)
}

// AuthorityPath returns the directory of the certificate authority.
func (d Directory) AuthorityPath() string { return d.Join("authority") }

// CredentialsPath returns the credentials directory of a role.
func (d Directory) CredentialsPath(role pki.Role) string { return d.Join("credentials", string(role)) }

// DataPath returns the data directory of the process with a role and an index.
func (d Directory) DataPath(role pki.Role, index int) string {
	return d.Join(fmt.Sprintf("%s-%d", role, index))
}

// ClientConfigPath returns the file that holds the first operator's token.
func (d Directory) ClientConfigPath() string { return d.Join("client.yaml") }

// IsInitialized reports whether the directory already belongs to a cluster.
func (d Directory) IsInitialized() bool {
	_, err := os.Stat(d.AuthorityPath())
	return err == nil
}

// Initialize creates the files of a cluster whose servers listen on serverAddresses.
func (d Directory) Initialize(serverAddresses []string) error {
	serverHosts, err := parseServerHosts(serverAddresses)
	if err != nil {
		return err
	}
	if d.IsInitialized() {
		return spec.Errorf("", 0, "%s already holds a cluster", d)
	}
	authority, err := pki.CreateAuthority(d.AuthorityPath())
	if err != nil {
		return err
	}
	for _, request := range []pki.Request{{Role: pki.RoleServer, Addresses: serverHosts}, {Role: pki.RoleWorker}, {Role: pki.RoleRelay}} {
		request.Name = string(request.Role)
		if err := authority.Issue(d.CredentialsPath(request.Role), request); err != nil {
			return err
		}
	}
	token := ledger.NewTokenSecret()
	for index := range serverAddresses {
		if err := ledger.Bootstrap(d.DataPath(pki.RoleServer, index), "operator", token); err != nil {
			return err
		}
	}
	config := client.Config{Servers: serverAddresses, Token: token, CACertificate: string(authority.EncodeCertificate())}
	return config.Save(d.ClientConfigPath())
}

// parseServerHosts validates the addresses and returns the names for the servers' certificate.
func parseServerHosts(addresses []string) ([]string, error) {
	if len(addresses)%2 == 0 {
		return nil, spec.Errorf("", 0, "the server count is %d; it must be odd", len(addresses))
	}
	hosts := []string{"localhost", "127.0.0.1"}
	for index, address := range addresses {
		host, _, err := net.SplitHostPort(address)
		if err != nil || host == "" || slices.Contains(addresses[:index], address) {
			return nil, spec.Errorf("", 0, "server address %q must be a unique host:port", address)
		}
		if !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts, nil
}
