package blobstore

import (
	"bytes"
	"encoding/hex"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestPausedPeerDoesNotBlockDownload(t *testing.T) {
	paused := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	defer paused.Close()
	healthy := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write([]byte("a")) }))
	defer healthy.Close()
	peers := []string{paused.Listener.Addr().String(), healthy.Listener.Addr().String()}
	store, err := Open(Config{DataDirectory: t.TempDir(), Peers: peers, Client: healthy.Client(), ReservedBytes: 1})
	if err != nil {
		t.Fatal(err)
	}
	if data, err := store.Get(t.Context(), ComputeDigest([]byte("a"))); err != nil || string(data) != "a" {
		t.Errorf("Get = %q, %v; expected the healthy peer's copy", data, err)
	}
}

func FuzzDecodePin(f *testing.F) {
	f.Add([]byte(`{"epoch":1,"chunks":["` + ComputeDigest(nil) + `"]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := decodePin(bytes.NewReader(data))
		if err != nil {
			return
		}
		for _, digest := range decoded.Chunks {
			if hash, err := hex.DecodeString(digest); err != nil || len(hash) != 32 {
				t.Errorf("accepted digest %q", digest)
			}
		}
	})
}
