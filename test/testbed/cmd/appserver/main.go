// Command appserver is the server process of one host of the testbed: appserver [--warm] HOST_DIRECTORY.
package main

import (
	"flag"
	"log"

	"github.com/kobaltline/twin/test/testbed/appserver"
)

func main() {
	isWarm := flag.Bool("warm", false, "skip the startup time and the warm-up")
	flag.Parse()
	log.Fatal(appserver.Run(flag.Arg(0), *isWarm))
}
