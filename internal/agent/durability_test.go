package agent

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestWriteConfigKeepsSymbolicLinkAndOwner(t *testing.T) {
	config, targetPath := newConfig(t), filepath.Join(t.TempDir(), "target.json")
	requireNoError(t, os.WriteFile(targetPath, []byte(`{"key": "old"}`), 0o600))
	requireNoError(t, os.Symlink(targetPath, config.File.ConfigPath))
	ownerID := os.Getuid()
	if ownerID == 0 {
		ownerID = 1234
		requireNoError(t, os.Chown(targetPath, ownerID, ownerID))
	}
	a, err := Open(config)
	requireNoError(t, err)
	defer a.Close()
	_, err = a.hosts[0].target.writeConfig(map[string]string{"key": "new"})
	requireNoError(t, err)
	content, _ := os.ReadFile(targetPath)
	info, err := os.Stat(config.File.ConfigPath)
	requireNoError(t, err)
	if actualID := int(info.Sys().(*syscall.Stat_t).Uid); !bytes.Contains(content, []byte("new")) || actualID != ownerID {
		t.Errorf("the link's target has content %q and owner %d; expected the new value and owner %d", content, actualID, ownerID)
	}
}

func TestCorruptStateIsNotReadAsOlderState(t *testing.T) {
	directory := t.TempDir()
	states, err := openStore(directory)
	requireNoError(t, err)
	for index := range 8 {
		requireNoError(t, states.putValue(fmt.Sprint("key-", index), make([]byte, 16<<10)))
	}
	requireNoError(t, states.close())
	paths, err := filepath.Glob(filepath.Join(directory, "state", "*.log"))
	requireNoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(path, bytes.Replace(content, []byte("key-1"), []byte("KEY-1"), 1), 0o600))
	}
	if states, err = openStore(directory); err == nil {
		requireNoError(t, states.close())
		t.Error("a store with a corrupt record in the middle of its log was opened")
	}
}
