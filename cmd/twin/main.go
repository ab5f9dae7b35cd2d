// Command twin rehearses configuration changes on a simulated fleet and pushes
// those that pass.
package main

import (
	"os"

	"github.com/kobaltline/twin/internal/cli"
)

func main() { os.Exit(cli.Main()) }
