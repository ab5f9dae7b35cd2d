package agent

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestWriteConfigKeepsSymbolicLinkAndOwner(t *testing.T) {
	config, targetPath := newConfig(t), filepath.Join(t.TempDir(), "target.json")
	testsupport.RequireNoError(t, os.WriteFile(targetPath, []byte(`{"key": "old"}`), 0o600))
	testsupport.RequireNoError(t, os.Symlink(targetPath, config.File.ConfigPath))
	ownerID := os.Getuid()
	if ownerID == 0 {
		ownerID = 1234
		testsupport.RequireNoError(t, os.Chown(targetPath, ownerID, ownerID))
	}
	a, err := Open(config)
	testsupport.RequireNoError(t, err)
	defer a.Close()
	err = a.hosts[0].target.writeValues(map[string]string{"key": `"new"`})
	testsupport.RequireNoError(t, err)
	content, _ := os.ReadFile(targetPath)
	info, err := os.Stat(config.File.ConfigPath)
	testsupport.RequireNoError(t, err)
	if actualID := int(info.Sys().(*syscall.Stat_t).Uid); !bytes.Contains(content, []byte("new")) || actualID != ownerID {
		t.Errorf("the link's target has content %q and owner %d; expected the new value and owner %d", content, actualID, ownerID)
	}
}

func TestCorruptStateIsNotReadAsOlderState(t *testing.T) {
	directory := t.TempDir()
	states, err := openStore(directory)
	testsupport.RequireNoError(t, err)
	for index := range 8 {
		testsupport.RequireNoError(t, states.putValue(fmt.Sprint("key-", index), make([]byte, 16<<10)))
	}
	testsupport.RequireNoError(t, states.close())
	paths, err := filepath.Glob(filepath.Join(directory, "state", "*.log"))
	testsupport.RequireNoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, os.WriteFile(path, bytes.Replace(content, []byte("key-1"), []byte("KEY-1"), 1), 0o600))
	}
	if states, err = openStore(directory); err == nil {
		testsupport.RequireNoError(t, states.close())
		t.Error("a store with a corrupt record in the middle of its log was opened")
	}
}
