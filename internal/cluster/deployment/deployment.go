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

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/durable"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// pendingConfigFile exists while Initialize is incomplete. Renaming it to client.yaml commits the cluster.
const pendingConfigFile = ".incomplete-init"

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
	if pathExists(d.Join(pendingConfigFile)) {
		return pathExists(d.ClientConfigPath())
	}
	return len(d.listClusterPaths()) > 0
}

func pathExists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// listClusterPaths returns the existing outputs of Initialize. Operators move any subset of them away.
func (d Directory) listClusterPaths() []string {
	paths := []string{d.AuthorityPath(), d.Join("credentials"), d.ClientConfigPath()}
	entries, _ := os.ReadDir(string(d)) // A missing directory has no entries.
	for _, entry := range entries {
		var index int
		if _, err := fmt.Sscanf(entry.Name(), "server-%d", &index); err == nil {
			paths = append(paths, listContent(d.DataPath(pki.RoleServer, index))...)
		}
	}
	return slices.DeleteFunc(paths, func(path string) bool { return !pathExists(path) })
}

// listContent returns the entries of a directory, which may be a mount point, or else path itself.
func listContent(path string) (paths []string) {
	entries, err := os.ReadDir(path)
	if err != nil {
		return []string{path}
	}
	for _, entry := range entries {
		if entry.Name() != "lost+found" {
			paths = append(paths, filepath.Join(path, entry.Name()))
		}
	}
	return paths
}

// beginInitialization removes the outputs of an interrupted Initialize, and creates pendingConfigFile.
func (d Directory) beginInitialization() error {
	if d.IsInitialized() {
		return spec.Errorf("", 0, "%s already holds a cluster", d)
	}
	for _, path := range d.listClusterPaths() {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	if err := durable.MkdirAll(vfs.Default, string(d), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(d.Join(pendingConfigFile), nil, 0o600)
}

// Initialize creates the files of a cluster whose servers listen on serverAddresses.
func (d Directory) Initialize(serverAddresses []string) error {
	serverHosts, err := parseServerHosts(serverAddresses)
	if err != nil {
		return err
	}
	if err := d.beginInitialization(); err != nil {
		return err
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
	if err := config.Save(d.Join(pendingConfigFile)); err != nil {
		return err
	}
	if err := os.Rename(d.Join(pendingConfigFile), d.ClientConfigPath()); err != nil {
		return err
	}
	return durable.SyncDirectory(vfs.Default, string(d))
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
