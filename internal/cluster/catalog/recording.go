package catalog

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/push/supervisor"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// recordingRetryInterval is the time between two attempts to load the newest recording.
const recordingRetryInterval = time.Second

// emptyRecording is shared, because the hub visits every host again for a recording at another address.
var emptyRecording = &rollout.Recording{}

// GetRecording returns the newest recording that FollowRecordings has loaded, or an empty one.
func (c *Catalog) GetRecording() *rollout.Recording {
	return cmp.Or(c.current.recording.Load(), emptyRecording)
}

// FollowRecordings loads each new recording until ctx ends. Permits wait only for the first.
func (c *Catalog) FollowRecordings(ctx context.Context) {
	changed, unsubscribe := c.ledger.Subscribe(ledger.TableSnapshots)
	defer unsubscribe()
	for ctx.Err() == nil {
		var latest ledger.Snapshot
		err := c.ledger.ReadLocal(func(view *ledger.View) error {
			latest, _ = view.GetLatestRecording()
			return nil
		})
		if err == nil && latest.ID != "" {
			_, err = c.LoadRecording(ctx, latest.ID)
			isLost := err != nil && !errors.Is(err, ledger.ErrUnavailable)
			if c.isRecordingLost.Store(isLost); isLost {
				c.current.lostRecordingID.Store(&latest.ID)
			}
		}
		var retry <-chan time.Time
		if err != nil {
			retry = time.After(recordingRetryInterval)
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-retry:
		}
	}
}

// readLatestRecording returns the ledger's record of the newest recording. Its ID is empty if there is none.
func (c *Catalog) readLatestRecording(ctx context.Context) (latest ledger.Snapshot, err error) {
	err = c.ledger.ReadWithTimeout(ctx, func(view *ledger.View) error {
		latest, _ = view.GetLatestRecording()
		return nil
	})
	return latest, err
}

// LoadLatestRecording is recordstore.Store.LoadRecording. A lost recording must prevent no abort and no revert.
func (c *Catalog) LoadLatestRecording(ctx context.Context) (id string, err error) {
	var latest ledger.Snapshot
	err = c.ledger.ReadLocal(func(view *ledger.View) error {
		latest, _ = view.GetLatestRecording()
		return nil
	})
	if lostID := c.current.lostRecordingID.Load(); err != nil || latest.ID == "" || lostID != nil && *lostID == latest.ID {
		return latest.ID, err
	}
	if _, err = c.LoadRecording(ctx, latest.ID); ctx.Err() != nil || errors.Is(err, ledger.ErrUnavailable) {
		return "", cmp.Or(err, ctx.Err())
	}
	return latest.ID, nil
}

// RequireRecording returns once GetRecording is empty only if the ledger has no recording. After a start,
// the empty one would hide drift and declare no key as secret.
func (c *Catalog) RequireRecording(ctx context.Context) error {
	if c.GetRecording().ID != "" {
		return nil
	}
	latest, err := c.readLatestRecording(ctx)
	if err != nil || latest.ID == "" {
		return err
	}
	if _, err = c.LoadRecording(ctx, latest.ID); err != nil || c.GetRecording().ID == "" {
		return api.Errorf(api.CodeUnavailable, "server %s has not loaded the newest recording: %v", c.ledger.Address, cmp.Or(err, errors.New("it was replaced")))
	}
	return nil
}

// WaitForRecording is RequireRecording that does not wait for a recording whose chunks are lost.
func (c *Catalog) WaitForRecording(ctx context.Context) error {
	if c.isRecordingLost.Load() {
		return nil
	}
	return c.RequireRecording(ctx)
}

// GetRedactionConfig returns the config that decides which values an answer hides. It hides all if the recording is lost.
func (c *Catalog) GetRedactionConfig(ctx context.Context) (*spec.FleetConfig, error) {
	if c.GetRecording().ID == "" && c.isRecordingLost.Load() {
		return &spec.FleetConfig{AreKeysUnknown: true}, nil
	}
	err := c.RequireRecording(ctx)
	return &c.GetRecording().Config, err
}

// LoadRecording returns recording id. If that is the newest, it becomes the result of GetRecording and the recording of the live push.
func (c *Catalog) LoadRecording(ctx context.Context, id string) (*rollout.Recording, error) {
	loaded := c.GetRecording()
	if loaded.ID == id {
		return loaded, nil
	}
	topology, err := c.GetTopology(ctx, id)
	if err != nil {
		return nil, err
	}
	c.current.loadMutex.Lock()
	defer c.current.loadMutex.Unlock()
	if loaded = c.GetRecording(); loaded.ID == id {
		return loaded, nil
	}
	var latest ledger.Snapshot
	recording := supervisor.ReadRecording(topology)
	err = c.ledger.ReadLocal(func(view *ledger.View) error {
		latest, _ = view.GetLatestRecording()
		return nil
	})
	if latest.ID == id {
		c.push.SetRecording(mix.ReadRecording(topology))
		c.current.recording.Store(recording)
	}
	return recording, err
}
