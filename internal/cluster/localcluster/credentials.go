package localcluster

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/kobaltline/twin/internal/rpc/pki"
)

// RenewCertificates renews those of the cluster's certificates that expire soon. It does nothing
// if the operator has moved the authority away.
func (c *Cluster) RenewCertificates() error {
	authority, err := pki.LoadAuthority(c.Directory.AuthorityPath())
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, role := range []pki.Role{pki.RoleServer, pki.RoleWorker, pki.RoleRelay, pki.RoleAgent} {
		if err := authority.RenewIfExpiring(c.Directory.CredentialsPath(role)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// ensureAgentCredentials issues the certificate of the stand-in agents, unless they have one.
func (c *Cluster) ensureAgentCredentials() error {
	directory := c.Directory.CredentialsPath(pki.RoleAgent)
	if _, err := os.Stat(filepath.Join(directory, pki.IdentityFile)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	authority, err := pki.LoadAuthority(c.Directory.AuthorityPath())
	if err != nil {
		return err
	}
	return authority.Issue(directory, pki.Request{Role: pki.RoleAgent, Name: "stand-in", Hosts: []string{pki.AllHosts}})
}
