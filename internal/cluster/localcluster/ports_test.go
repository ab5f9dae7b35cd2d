package localcluster

import "testing"

func TestPortsAreThoseThatBrowsersAcceptAndNoConnectionTakes(t *testing.T) {
	const highestRefusedPort, firstEphemeralPort = 10080, 32768
	if firstPort <= highestRefusedPort || firstPort+portCount > firstEphemeralPort {
		t.Errorf("the %d ports from %d are not all between %d and %d", portCount, firstPort, highestRefusedPort, firstEphemeralPort)
	}
}
