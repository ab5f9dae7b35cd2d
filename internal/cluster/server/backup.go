package server

import (
	"net/http"

	"github.com/kobaltline/twin/internal/store/backup"
)

// serveBackup streams an archive of the ledger and of all snapshots.
func (s *Server) serveBackup(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/zip")
	w.Header().Set("Cache-Control", "no-store")
	if err := backup.Write(r.Context(), w, s.ledger.Ledger, s.blobs); err != nil {
		s.logger.Error("backup failed", "error", err)
		// The status is already sent, so only an aborted response tells the client.
		panic(http.ErrAbortHandler)
	}
}
