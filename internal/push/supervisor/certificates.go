package supervisor

import (
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

// expiryHorizonMargin is how far Presence.expiring reaches beyond a deadline, and so the time between two scans of all agents.
const expiryHorizonMargin = 24 * time.Hour

// ListExpiringCertificates returns, by host name, the connected agents' certificates that expire before deadline.
func (p *Presence) ListExpiringCertificates(deadline time.Time) (certificates []api.Certificate) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if deadline.Unix() > p.expiryHorizonSeconds {
		p.expiryHorizonSeconds = deadline.Add(expiryHorizonMargin).Unix()
		for host, agents := range p.agents {
			for _, agent := range agents {
				p.indexCertificate(host, agent)
			}
		}
	}
	for agent, host := range p.expiring {
		if seconds := agent.certificateExpirySeconds; seconds < deadline.Unix() {
			certificates = append(certificates, api.Certificate{Role: string(pki.RoleAgent), Name: host, ExpiresAt: time.Unix(seconds, 0).UTC()})
		}
	}
	return certificates
}

// indexCertificate needs mutex. A relay of an older release reports no expiry.
func (p *Presence) indexCertificate(host string, agent *connectedAgent) {
	if seconds := agent.certificateExpirySeconds; seconds > 0 && seconds < p.expiryHorizonSeconds {
		p.expiring[agent] = host
	} else {
		delete(p.expiring, agent)
	}
}
