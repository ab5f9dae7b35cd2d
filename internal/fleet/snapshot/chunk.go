package snapshot

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// MaxChunkBytes bounds the decompressed size of a chunk, and so of a controller executable.
const MaxChunkBytes = 256 << 20

// FetchChunk returns the stored bytes of the chunk with the given digest. It is called concurrently.
type FetchChunk func(ctx context.Context, digest string) ([]byte, error)

// ComputeDigest returns the address of a chunk: the hexadecimal SHA-256 of its stored bytes.
func ComputeDigest(chunk []byte) string {
	sum := sha256.Sum256(chunk)
	return hex.EncodeToString(sum[:])
}

func isDigest(text string) bool {
	decoded, err := hex.DecodeString(text)
	return err == nil && len(decoded) == sha256.Size
}

var (
	getEncoder = sync.OnceValues(func() (*zstd.Encoder, error) {
		// Telemetry has few repeats but skewed bytes, so literals must be entropy-coded even
		// in blocks without matches. The chunk digest replaces the frame checksum.
		return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithAllLitEntropyCompression(true), zstd.WithZeroFrames(true), zstd.WithWindowSize(1<<20))
	})
	getDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
		return zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(MaxChunkBytes))
	})
)

// chunkSet collects stored chunks by digest. It is safe for concurrent use. The zero value only
// computes digests.
type chunkSet struct {
	mutex  sync.Mutex
	chunks map[string][]byte
}

// addContent compresses content into a chunk and returns the chunk's digest.
func (s *chunkSet) addContent(content []byte) (string, error) {
	if len(content) > MaxChunkBytes {
		return "", fmt.Errorf("chunk of %d bytes exceeds the limit of %d bytes", len(content), MaxChunkBytes)
	}
	encoder, err := getEncoder()
	if err != nil {
		return "", fmt.Errorf("create zstd encoder: %w", err)
	}
	return s.addChunk(encoder.EncodeAll(content, make([]byte, 0, len(content)/2))), nil
}

// addChunk stores chunk as it is, and returns its digest.
func (s *chunkSet) addChunk(chunk []byte) string {
	digest := ComputeDigest(chunk)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.chunks != nil {
		s.chunks[digest] = chunk
	}
	return digest
}

// fetchVerified fetches a chunk and checks it against its digest.
func (fetch FetchChunk) fetchVerified(ctx context.Context, digest string) ([]byte, error) {
	chunk, err := fetch(ctx, digest)
	if err != nil {
		return nil, fmt.Errorf("fetch chunk %s: %w", digest, err)
	}
	if actual := ComputeDigest(chunk); actual != digest {
		return nil, fmt.Errorf("chunk %s is corrupt: its bytes have digest %s", digest, actual)
	}
	return chunk, nil
}

// fetchContent fetches and decompresses a chunk.
func fetchContent(ctx context.Context, fetch FetchChunk, digest string) ([]byte, error) {
	chunk, err := fetch(ctx, digest)
	if err != nil {
		return nil, err
	}
	decoder, err := getDecoder()
	if err != nil {
		return nil, fmt.Errorf("create zstd decoder: %w", err)
	}
	content, err := decoder.DecodeAll(chunk, nil)
	if err != nil {
		return nil, fmt.Errorf("decompress chunk %s: %w", digest, err)
	}
	return content, nil
}

// decodeChunk passes the result of fetchContent to decode.
func decodeChunk(ctx context.Context, fetch FetchChunk, digest string, decode func([]byte) error) error {
	content, err := fetchContent(ctx, fetch, digest)
	if err != nil {
		return err
	}
	return wrapDecodeError(digest, decode(content))
}

func wrapDecodeError(digest string, err error) error {
	if err != nil {
		return fmt.Errorf("decode chunk %s: %w", digest, err)
	}
	return nil
}
