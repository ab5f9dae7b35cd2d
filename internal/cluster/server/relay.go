package server

import (
	"net/http"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/pushlink"
)

// serveRelayLink accepts a relay's link and passes it to serve. A draining server keeps the link,
// because a halt that it still accepts must reach the relays.
func (s *Server) serveRelayLink(serve func(*link.Conn)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, err := link.AcceptHTTP(w, r, pushlink.RelayConfig)
		if err != nil {
			writeError(w, api.Errorf(api.CodeInvalidInput, "%v", err))
			return
		}
		go s.hub.ServeLink(conn, serve)
	})
}

func (s *Server) forwardWatch(conn *link.Conn) {
	s.hub.ForwardWatch(conn, s.config.Identity.ClientTLS(pki.RoleServer))
}
