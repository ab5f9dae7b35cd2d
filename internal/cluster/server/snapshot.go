package server

import (
	"bytes"
	"io"
	"net/http"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/store/blobstore"
)

// announceSnapshot makes the workers download a snapshot's chunks as they are uploaded.
func (l *leaderState) announceSnapshot(r *http.Request) (struct{}, error) {
	id, err := decodeSnapshotID(r)
	if err == nil {
		l.dispatcher.StartDownloads(id)
	}
	return struct{}{}, err
}

func (l *leaderState) warmSnapshot(r *http.Request) (api.WarmingStatus, error) {
	id, err := decodeSnapshotID(r)
	if err != nil {
		return api.WarmingStatus{}, err
	}
	return l.dispatcher.WarmSnapshot(r.Context(), id)
}

func decodeSnapshotID(r *http.Request) (string, error) {
	request, err := decodeBody[api.SnapshotRequest](r)
	if err == nil {
		err = blobstore.CheckDigests(request.ID)
	}
	return request.ID, err
}

func (s *Server) createSnapshot(r *http.Request) (api.Snapshot, error) {
	return callCommand(r, s.catalog.CreateSnapshot)
}

func (s *Server) pruneSnapshots(r *http.Request) (api.SnapshotList, error) {
	return callCommand(r, s.catalog.PruneSnapshots)
}

func (s *Server) getSnapshot(r *http.Request) (api.Snapshot, error) {
	return s.catalog.GetSnapshot(r.Context(), r.PathValue("id"))
}

func (s *Server) listSnapshots(r *http.Request) (api.SnapshotList, error) {
	return s.catalog.ListSnapshots(r.Context(), r.URL.Query().Get("derived") == "true")
}

func (s *Server) deleteSnapshot(r *http.Request) (api.Snapshot, error) {
	return s.catalog.DeleteSnapshot(r.Context(), getRequestID(r), r.PathValue("id"))
}

// authorizeChunk refuses a chunk with a value that has become secret since it was stored. Its digest rules out
// a redaction. An operator may read it, as in a backup, but not with the cookie of the console.
func (s *Server) authorizeChunk(r *http.Request, chunk io.Reader) error {
	if api.Role(getCaller(r).Role).Includes(api.RoleOperator) && readBearerToken(r) != "" {
		return nil
	}
	fleet, err := s.catalog.GetRedactionConfig(r.Context())
	if err != nil {
		return err
	}
	key, err := snapshot.FindSecretKey(chunk, fleet)
	if key != "" {
		return api.Errorf(api.CodeForbidden, "the snapshot holds a value of %s, which is now a secret key, so its download needs the role %s", key, api.RoleOperator)
	}
	return err
}

func (s *Server) findMissingChunks(r *http.Request) (api.ChunkList, error) {
	offered, err := decodeBody[api.ChunkList](r)
	if err != nil {
		return offered, err
	}
	missing, err := s.blobs.FindMissing(offered.Digests)
	return api.ChunkList{Digests: append([]string{}, missing...)}, err
}

func (s *Server) putChunk(r *http.Request) (struct{}, error) {
	data, err := readBody(r, blobstore.MaxChunkBytes)
	if err == nil {
		err = s.blobs.Put(r.PathValue("digest"), data)
	}
	return struct{}{}, err
}

func (s *Server) serveChunk(w http.ResponseWriter, r *http.Request) {
	chunk, err := s.blobs.OpenChunk(r.Context(), r.PathValue("digest"))
	if err != nil {
		writeError(w, err)
		return
	}
	defer chunk.Close()
	var inspected bytes.Buffer
	if err := s.authorizeChunk(r, io.TeeReader(chunk, &inspected)); err != nil {
		writeError(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	_, _ = io.Copy(w, io.MultiReader(&inspected, chunk)) // The client detects truncation by the digest.
}
