package tcp

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestSlowOrFailingNameServerDelaysOnlyTheFirstLookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delay, answer, failure := 5*time.Second, []string{"192.0.2.1"}, error(nil)
		resolver := &cachingResolver{lookupHost: func(context.Context, string) ([]string, error) {
			time.Sleep(delay)
			return answer, failure
		}}
		resolveWithDeadline := func() ([]string, error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			ipAddresses, err := resolver.resolveHost(ctx, "relay.example")
			time.Sleep(delay)
			synctest.Wait()
			return ipAddresses, err
		}
		_, err := resolveWithDeadline()
		testsupport.RequireError(t, err, context.DeadlineExceeded)
		testsupport.AssertEqual(t, "slow answer", testsupport.RequireValue(resolveWithDeadline()), []string{"192.0.2.1"})
		delay, answer = 0, []string{"192.0.2.2"}
		testsupport.AssertEqual(t, "changed answer", testsupport.RequireValue(resolveWithDeadline()), []string{"192.0.2.2"})
		answer, failure = nil, errors.New("server failure")
		testsupport.AssertEqual(t, "answer after a failure", testsupport.RequireValue(resolveWithDeadline()), []string{"192.0.2.2"})
	})
}

func TestDialerConnectsToAHostName(t *testing.T) {
	listener := testsupport.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	connection := testsupport.RequireValue((&Dialer{Timeout: time.Minute}).DialContext(t.Context(), "tcp", "localhost:"+port))
	defer connection.Close()
	testsupport.AssertEqual(t, "remote address", connection.RemoteAddr().String(), listener.Addr().String())
}
