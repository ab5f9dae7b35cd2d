// Package tcp opens TCP connections whose timeout does not include name resolution. The timeouts
// between nodes are 1 to 2 s, and a resolver waits 5 s for a silent name server before it asks the next.
package tcp

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// refreshTimeout is how long a dial waits for a lookup before it uses the host's previous addresses.
const refreshTimeout = 100 * time.Millisecond

var defaultResolver = &cachingResolver{lookupHost: net.DefaultResolver.LookupHost}

// Dialer is a net.Dialer whose Timeout applies to each IP address of the host.
type Dialer net.Dialer

// DialContext connects to the first IP address of the host that accepts.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if host == "" || net.ParseIP(host) != nil {
		return (*net.Dialer)(d).DialContext(ctx, network, address)
	}
	ipAddresses, err := defaultResolver.resolveHost(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	var failures []error
	for _, ipAddress := range ipAddresses {
		connection, err := (*net.Dialer)(d).DialContext(ctx, network, net.JoinHostPort(ipAddress, port))
		if err == nil {
			return connection, nil
		}
		failures = append(failures, err)
	}
	return nil, errors.Join(failures...)
}

// cachingResolver keeps the last successful answer for each host.
type cachingResolver struct {
	lookupHost func(context.Context, string) ([]string, error)
	lookups    singleflight.Group
	answers    sync.Map
}

// resolveHost returns a new answer, or the previous one if the lookup is slow or fails. The lookup
// outlives ctx, so that a caller with a short deadline finds the answer at its next attempt.
func (r *cachingResolver) resolveHost(ctx context.Context, host string) ([]string, error) {
	previous, hasPrevious := r.answers.Load(host)
	lookup := r.lookups.DoChan(host, func() (any, error) {
		ipAddresses, err := r.lookupHost(context.WithoutCancel(ctx), host)
		if err == nil {
			r.answers.Store(host, ipAddresses)
		}
		return ipAddresses, err
	})
	var timeout <-chan time.Time
	if hasPrevious {
		timeout = time.After(refreshTimeout)
	}
	select {
	case result := <-lookup:
		if result.Err == nil || !hasPrevious {
			return result.Val.([]string), result.Err
		}
	case <-timeout:
	case <-ctx.Done():
		return nil, fmt.Errorf("resolve %s: %w", host, ctx.Err())
	}
	return previous.([]string), nil
}
