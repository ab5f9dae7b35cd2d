package blobstore

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// PeerPathPrefix is the URL prefix at which the server mounts Store.PeerHandler.
const PeerPathPrefix = "/peer/blobs/"

const (
	chunkPath = PeerPathPrefix + "v1/chunks/"
	// awaitPath is chunkPath with a wait for a missing chunk.
	awaitPath   = PeerPathPrefix + "v1/arrivals/"
	pinPath     = PeerPathPrefix + "v1/pins"
	maxPinBytes = 32 << 20
)

var errAbsentOnPeer = errors.New("a chunk is absent")

// PeerHandler serves the other servers under PeerPathPrefix. The caller authenticates them.
func (s *Store) PeerHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+chunkPath+"{digest}", s.serveChunk)
	mux.HandleFunc("PUT "+chunkPath+"{digest}", s.serveUpload)
	mux.HandleFunc("GET "+awaitPath+"{digest}", s.serveArrival)
	mux.HandleFunc("POST "+pinPath, s.servePin)
	return mux
}

func (s *Store) serveChunk(writer http.ResponseWriter, request *http.Request) {
	data, err := s.GetLocal(request.PathValue("digest"))
	writeChunk(writer, data, err)
}

func (s *Store) serveArrival(writer http.ResponseWriter, request *http.Request) {
	data, err := s.awaitLocal(request.Context(), request.PathValue("digest"))
	writeChunk(writer, data, err)
}

func (s *Store) serveUpload(writer http.ResponseWriter, request *http.Request) {
	data, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, MaxChunkBytes))
	if err == nil {
		err = s.putLocal(request.Context(), request.PathValue("digest"), data)
	}
	if err != nil {
		writeError(writer, err)
	}
}

// putOnPeers sends a chunk to all peers, and reports whether one stored it. It does not wait for the others.
func (s *Store) putOnPeers(digest string, data []byte) bool {
	results := make(chan error, len(s.otherPeers))
	for _, peer := range s.otherPeers {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), downloadTimeout)
			defer cancel()
			_, err := s.callPeer(ctx, http.MethodPut, peer, chunkPath+digest, data)
			results <- err
		}()
	}
	for range s.otherPeers {
		if <-results == nil {
			return true
		}
	}
	return false
}

func writeChunk(writer http.ResponseWriter, data []byte, err error) {
	if err != nil {
		writeError(writer, err)
		return
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	_, _ = writer.Write(data) // The peer detects truncation by the digest.
}

func (s *Store) servePin(writer http.ResponseWriter, request *http.Request) {
	decoded, err := decodePin(http.MaxBytesReader(writer, request.Body, maxPinBytes))
	if err == nil {
		err = s.pinChunks(request.Context(), decoded)
	}
	if err != nil {
		writeError(writer, err)
	}
}

func writeError(writer http.ResponseWriter, err error) {
	status := http.StatusInternalServerError
	switch {
	case errors.Is(err, ErrUnreadable): // The status 404 would count toward ErrLost.
		status = http.StatusServiceUnavailable
	case errors.Is(err, ErrNotFound):
		status = http.StatusNotFound
	case errors.Is(err, ErrInvalidChunk):
		status = http.StatusBadRequest
	case errors.Is(err, ErrDiskFull):
		status = http.StatusInsufficientStorage
	}
	http.Error(writer, err.Error(), status)
}

func (s *Store) requestChunk(ctx context.Context, peer, pathPrefix, digest string) ([]byte, error) {
	data, err := s.callPeer(ctx, http.MethodGet, peer, pathPrefix+digest, nil)
	if err == nil && ComputeDigest(data) != digest {
		return nil, fmt.Errorf("peer %s: content does not match digest %s", peer, digest)
	}
	return data, err
}

func (s *Store) requestPin(ctx context.Context, peer string, request pin) error {
	body, err := json.Marshal(request)
	if err == nil {
		_, err = s.callPeer(ctx, http.MethodPost, peer, pinPath, body)
	}
	return err
}

func (s *Store) callPeer(ctx context.Context, method, peer, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+peer+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := s.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, MaxChunkBytes))
	if response.StatusCode == http.StatusNotFound {
		return nil, fmt.Errorf("peer %s: %w: %.300s", peer, errAbsentOnPeer, bytes.TrimSpace(data))
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("peer %s: %s: %.300s", peer, response.Status, bytes.TrimSpace(data))
	}
	return data, err
}
