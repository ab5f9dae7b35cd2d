package ledgertest

import (
	"testing"

	"github.com/kobaltline/twin/internal/store/blobstore"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
)

// PutChunks stores one chunk for each of contents on the server, and returns the digests.
func (s *Server) PutChunks(t testing.TB, contents ...string) (digests []string) {
	t.Helper()
	for _, content := range contents {
		digest := blobstore.ComputeDigest([]byte(content))
		testsupport.RequireNoError(t, s.Blobs.Put(digest, []byte(content)))
		digests = append(digests, digest)
	}
	return digests
}

// AddSnapshot uploads contents through the server as the snapshot id, and returns the digests.
func (s *Server) AddSnapshot(t testing.TB, id string, contents ...string) []string {
	t.Helper()
	digests := s.PutChunks(t, contents...)
	_, err := s.Ledger.AddSnapshot(NewContext(t), "", ledger.Snapshot{ID: id}, digests, s.Blobs)
	testsupport.RequireNoError(t, err)
	return digests
}

// CountChunks returns how many of digests have an intact copy on the server's own disk.
func (s *Server) CountChunks(digests []string) (count int) {
	for _, digest := range digests {
		if _, err := s.Blobs.GetLocal(digest); err == nil {
			count++
		}
	}
	return count
}
