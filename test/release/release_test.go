// Package release checks the output of scripts/release.
package release

import (
	"debug/elf"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

func TestPackagedBinaryRunsTheDemoOutsideTheCheckout(t *testing.T) {
	if _, err := exec.LookPath("dpkg-deb"); err != nil {
		t.Skip(err)
	}
	directory := t.TempDir()
	assertOutput := func(expected string, argv ...string) {
		t.Helper()
		command := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
		command.Dir = directory
		if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), expected) {
			t.Fatalf("%q: error = %v; expected %q in:\n%s", argv, err, expected, output)
		}
	}
	script, err := filepath.Abs("../../scripts/release")
	if err != nil {
		t.Fatal(err)
	}
	debianPackage, archive := "twin_9.9.9-rc1_"+runtime.GOARCH+".deb", "twin_9.9.9-rc1_linux_"+runtime.GOARCH
	assertOutput(debianPackage, script, "v9.9.9-rc1", directory, runtime.GOARCH)
	assertOutput(debianPackage, "sha256sum", "--check", "SHA256SUMS")
	assertOutput("schemas/change.json", "tar", "-xvf", archive+".tar.gz")
	assertOutput("9.9.9-rc1", archive+"/twin", "--version")
	assertOutput("9.9.9-rc1", archive+"/twin-kubernetes", "--version")
	assertOutput("version: 9.9.9-rc1", "cat", archive+"/helm/twin-kubernetes/Chart.yaml")
	assertOutput("", "bash", "-ec", `cd "$0"; ls $(sed -n 's|^COPY \(.*\) /.*|\1|p' container/Dockerfile) systemd/twin-importer.service`, archive)
	assertOutput("lib/systemd/system/twin-agent.service", "dpkg-deb", "--vextract", debianPackage, "root")
	assertOutput("9.9.9~rc1", "dpkg-deb", "--field", debianPackage, "Version")
	assertOutput("controller.proto", "ls", "root/usr/share/doc/twin/controller/wire")
	assertOutput("FAIL slow-start", "env", "GOMAXPROCS=2", "root/usr/bin/twin", "demo")

	binary, err := elf.Open(filepath.Join(directory, "root/usr/bin/twin"))
	if err != nil {
		t.Fatal(err)
	}
	defer binary.Close()
	if binary.Section(".interp") != nil {
		t.Error("the packaged binary is dynamically linked")
	}
}
