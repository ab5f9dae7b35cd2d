package server

import (
	"context"
	"net/http"
	"time"

	"github.com/kobaltline/twin/internal/store/backup"
)

const issuerTimeout = 2 * time.Second

// serveBackup streams an archive of the ledger and of all snapshots.
func (s *Server) serveBackup(w http.ResponseWriter, r *http.Request) {
	// After a restore, the relays must still know the issuer of the agents that enroll later. A backup needs no commit, so it goes on without one.
	ctx, cancel := context.WithTimeout(r.Context(), issuerTimeout)
	defer cancel()
	if _, _, err := s.trust.EnsureIssuer(ctx); err != nil {
		s.logger.Warn("the backup has no issuer for enrollments", "error", err)
	}
	w.Header().Set("Content-Type", "application/zip")
	w.Header().Set("Cache-Control", "no-store")
	if err := backup.Write(r.Context(), w, s.ledger.Ledger, s.blobs); err != nil {
		s.logger.Error("backup failed", "error", err)
		// The status is already sent, so only an aborted response tells the client.
		panic(http.ErrAbortHandler)
	}
}
