package chunkcache

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobaltline/twin/test/testsupport"
)

func computeDigest(content string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(content))) }

func openCache(t *testing.T, directory string, limitBytes int64) *Cache {
	t.Helper()
	cache, err := Open(Config{Directory: directory, DiskLimitBytes: limitBytes})
	if err != nil {
		t.Fatal(err)
	}
	return cache
}

func checkGet(t *testing.T, cache *Cache, content string, expectFetch bool) {
	t.Helper()
	fetched := false
	data, err := cache.Get(t.Context(), computeDigest(content), func(context.Context) ([]byte, error) {
		fetched = true
		return []byte(content), nil
	})
	if err != nil || string(data) != content || fetched != expectFetch {
		t.Fatalf("Get = %q, %v, fetched %t; expected %q, fetched %t", data, err, fetched, content, expectFetch)
	}
}

func TestCacheEvictsLeastRecentlyUsedAndSurvivesReopening(t *testing.T) {
	directory := t.TempDir()
	cache := openCache(t, directory, 8)
	checkGet(t, cache, "aaaa", true)
	checkGet(t, cache, "bbbb", true)
	checkGet(t, cache, "aaaa", false)
	checkGet(t, cache, "cccc", true)

	cache = openCache(t, directory, 8)
	checkGet(t, cache, "aaaa", false)
	checkGet(t, cache, "cccc", false)
	checkGet(t, cache, "bbbb", true)
	if entries, _ := os.ReadDir(directory); len(entries) != 2 {
		t.Errorf("directory holds %d files, expected 2", len(entries))
	}
}

func TestCacheReplacesCorruptFile(t *testing.T) {
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, computeDigest("aaaa")), []byte("aa"), 0o600); err != nil {
		t.Fatal(err)
	}
	cache := openCache(t, directory, 100)
	checkGet(t, cache, "aaaa", true)
	checkGet(t, cache, "aaaa", false)
}

func TestCacheRejectsMalformedDigest(t *testing.T) {
	if _, err := openCache(t, t.TempDir(), 100).Get(t.Context(), "../name", nil); err == nil {
		t.Error("Get accepted a path as a digest")
	}
}

func TestFetchThatOutlivesCloseWritesNothing(t *testing.T) {
	directory, data := t.TempDir(), []byte("late")
	cache := openCache(t, directory, 1<<20)
	_, err := cache.Get(t.Context(), computeDigest(string(data)), func(context.Context) ([]byte, error) {
		cache.Close()
		return data, nil
	})
	if entries, _ := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("error = %v, files = %v; expected neither", err, entries)
	}
}

func TestBlobStaysInMemoryUntilItsLastPinIsReleased(t *testing.T) {
	cache := openCache(t, t.TempDir(), 0)
	unpinFirst, unpinSecond := cache.Pin(computeDigest("aaaa")), cache.Pin(computeDigest("aaaa"))
	checkGet(t, cache, "aaaa", true)
	unpinFirst()
	checkGet(t, cache, "aaaa", false)
	testsupport.AssertEqual(t, "pinned bytes", cache.PinnedBytes(), 4)
	unpinSecond()
	checkGet(t, cache, "aaaa", true)
	testsupport.AssertEqual(t, "pinned bytes", cache.PinnedBytes(), 0)
}

func TestBlobIsWrittenAfterTheDelayOverTheLimitOrOnClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		cache := testsupport.RequireValue(Open(Config{Directory: directory, DiskLimitBytes: 100, UnwrittenLimitBytes: 4}))
		checkState := func(fileCount int, pinnedBytes int64) {
			t.Helper()
			testsupport.AssertEqual(t, "file count", len(testsupport.RequireValue(os.ReadDir(directory))), fileCount)
			testsupport.AssertEqual(t, "pinned bytes", cache.PinnedBytes(), pinnedBytes)
		}
		checkGet(t, cache, "aaaa", true)
		checkGet(t, cache, "aaaa", false)
		checkState(0, 4)
		checkGet(t, cache, "bbbb", true)
		checkState(1, 4)
		time.Sleep(writeDelay + time.Second)
		checkState(2, 0)
		checkGet(t, cache, "cccc", true)
		cache.Close()
		checkState(3, 0)
	})
}
