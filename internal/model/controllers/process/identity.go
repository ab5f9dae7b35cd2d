package process

import (
	"os"
	"time"
)

// machineIdentity is what a process reads about its machine.
type machineIdentity struct {
	hostName, timeZone string
	clockOffset        time.Duration
}

// standardIdentity is the same on every machine, so that no decision depends on its worker.
var standardIdentity = machineIdentity{hostName: "localhost", timeZone: "UTC"}

// selectAlternateIdentity returns the identity with which Check repeats decisions. Its local date at now is not the UTC date.
func selectAlternateIdentity(now time.Time) machineIdentity {
	timeZone := "GMT+12" // POSIX counts hours west of UTC.
	if now.UTC().Hour() >= 11 {
		timeZone = "GMT-14"
	}
	// Some runtimes accept only the names of the time zone database.
	if _, err := os.Stat("/usr/share/zoneinfo/Etc/" + timeZone); err == nil {
		timeZone = "Etc/" + timeZone
	}
	return machineIdentity{hostName: "twin-check-2.invalid", timeZone: timeZone}
}
