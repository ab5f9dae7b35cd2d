package testbed

import (
	"context"
	"os/exec"
	"path/filepath"
)

// Tools names the executables that the testbed starts. haproxy, prometheus and promtool come from PATH.
type Tools struct {
	TwinExecutable   string
	ServerExecutable string // built from cmd/appserver
}

// FindTools returns the executables in directory.
func FindTools(directory string) (Tools, error) {
	directory, err := filepath.Abs(directory)
	return Tools{TwinExecutable: filepath.Join(directory, "twin"), ServerExecutable: filepath.Join(directory, "appserver")}, err
}

// BuildTools compiles the executables into directory. The working directory must be inside this module.
func BuildTools(ctx context.Context, directory string) (Tools, error) {
	const module = "github.com/kobaltline/twin"
	_, err := RunCommand(exec.CommandContext(ctx, "go", "build", "-o", directory+"/", module+"/cmd/twin",
		module+"/test/testbed/cmd/appserver"))
	if err != nil {
		return Tools{}, err
	}
	return FindTools(directory)
}
