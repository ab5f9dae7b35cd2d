package replica

import (
	"context"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/ledgertest"
)

func TestTimeoutGrowsAfterACallThatTheSameLeaderWasTooSlowFor(t *testing.T) {
	r := &Replica{Ledger: ledgertest.Start(t, 1).Servers[0].Ledger}
	waitForEnd := func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	}
	expired, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	_ = r.CallWithTimeout(expired, waitForEnd)
	testsupport.AssertEqual(t, "timeout after a client's own deadline", r.GetTimeout(), Timeout)
	_ = r.CallWithTimeout(t.Context(), waitForEnd)
	testsupport.AssertEqual(t, "timeout after a slow call", r.GetTimeout(), slowDiskTimeout)
}
