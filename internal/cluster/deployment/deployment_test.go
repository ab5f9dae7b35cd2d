package deployment

import (
	"os"
	"strings"
	"testing"
)

var serverAddresses = []string{"127.0.0.1:7400"}

func TestInitializeRefusesAnyFileOfACluster(t *testing.T) {
	for _, name := range []string{"client.yaml", "credentials", "server-2", "authority"} {
		directory := Directory(t.TempDir())
		if err := os.WriteFile(directory.Join(name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
		if err := directory.Initialize(serverAddresses); err == nil || !strings.Contains(err.Error(), "already holds a cluster") {
			t.Fatal(name, "was not refused:", err)
		}
		entries, err := os.ReadDir(string(directory))
		if err != nil {
			t.Fatal(err)
		}
		if len(entries) != 1 {
			t.Fatal("Initialize wrote files:", entries)
		}
	}
}

func TestInterruptedInitializeIsRepeated(t *testing.T) {
	directory := Directory(t.TempDir())
	if err := directory.Initialize(serverAddresses); err != nil {
		t.Fatal(err)
	}
	if err := os.Rename(directory.ClientConfigPath(), directory.Join(".incomplete-init")); err != nil {
		t.Fatal(err)
	}
	if directory.IsInitialized() {
		t.Fatal("IsInitialized is true after an interruption")
	}
	if err := directory.Initialize(serverAddresses); err != nil {
		t.Fatal(err)
	}
	if err := os.Remove(directory.ClientConfigPath()); err != nil {
		t.Fatal(err)
	}
	if !directory.IsInitialized() {
		t.Fatal("IsInitialized is false without client.yaml")
	}
}

func TestInitializeAcceptsAnEmptyMountPoint(t *testing.T) {
	directory := Directory(t.TempDir())
	if err := os.MkdirAll(directory.Join("server-0", "lost+found"), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := directory.Initialize(serverAddresses); err != nil {
		t.Fatal(err)
	}
}
