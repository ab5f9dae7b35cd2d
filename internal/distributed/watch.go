package distributed

import (
	"context"
	"fmt"
	"sync"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

const (
	// minWatchedWorkerCount is the size from which a run does not wait for a link's timeout to detect a frozen worker.
	minWatchedWorkerCount = 16
	// probeDelay is the length of a round from which the coordinator probes its peers.
	probeDelay = 60 * time.Millisecond
	// probeTimeout is scaled to the worker count: 0.7 s for 16, and 0.2 s for 200.
	probeTimeout  = 2 * time.Second
	watchInterval = 10 * time.Millisecond
)

// startWatchingPeers ends the attempt if a round waits for a peer that answers no probe, until stop is called.
func (a *attempt) startWatchingPeers() (stop func()) {
	ctx, cancel := context.WithCancel(a.ctx)
	var watcher sync.WaitGroup
	if len(a.addresses) >= minWatchedWorkerCount {
		watcher.Go(func() { a.watchPeers(ctx) })
	}
	if !a.advanceTime.IsZero() { // Before the run's first round, the peers are busy loading the model.
		a.startWaiting()
	}
	return func() {
		cancel()
		watcher.Wait()
	}
}

func (a *attempt) startWaiting() {
	if len(a.addresses) >= minWatchedWorkerCount {
		a.waitStart.Store(new(time.Now()))
	}
}

// watchPeers counts a peer's silence only once most others have answered, and in ticks. So neither a pause of this
// process nor a slow network makes it suspect anyone. A false suspicion costs an attempt and a worker, so each one
// raises the timeout by half.
func (a *attempt) watchPeers(ctx context.Context) {
	timeout := a.scaleToWorkerCount(probeTimeout) * time.Duration(2+a.probeFailureCount) / 2
	var probedWait *time.Time
	var silence time.Duration
	for ticks := time.Tick(watchInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		waitStart := a.waitStart.Load()
		if waitStart == nil || time.Since(*waitStart) < probeDelay {
			continue
		}
		if waitStart != probedWait {
			probedWait, silence = waitStart, 0
			a.probePeers()
		}
		silent := a.listSilentPeers()
		if len(silent) == 0 || len(silent) > len(a.sessions)/4 {
			continue
		}
		silence += watchInterval
		if silence >= timeout {
			a.probeFailureCount++
			a.cancel(&PeerError{Address: silent[0], Cause: fmt.Errorf("it answered no probe within %v of most other peers", timeout)})
			return
		}
	}
}

func (a *attempt) probePeers() {
	for _, peer := range a.sessions {
		peer.hasAnswered.Store(false)
		peer.sendCommand(&twinv1.RunCommand{Command: &twinv1.RunCommand_Probe{Probe: &twinv1.PeerSignal{}}})
	}
}

func (a *attempt) listSilentPeers() (addresses []string) {
	for address, peer := range a.sessions {
		if !peer.hasAnswered.Load() {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
