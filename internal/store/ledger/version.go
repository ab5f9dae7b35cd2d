package ledger

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kobaltline/twin/internal/store/ledger/legacy"
	"github.com/kobaltline/twin/internal/store/ledger/replication"
)

// A ledger version names the commands, their inputs, and the rules that apply them. A release that changes
// any of those needs a new version. Every JSON entry carries one, and a replica stops at one that it lacks.
const (
	version1 = 1
	// version2 stores the policy's rules, the desired config, the history, an index of snapshots and a state hash.
	version2 = 2
	// version3 changes rules and adds fields. Code that differs from version2 tests View.HasVersion3.
	version3 = 3
	// version4 adds commands and fields. Code that differs from version3 tests View.HasVersion4.
	version4 = 4
	// version5 changes rules and adds formats of push records. Code that differs from version4 tests View.HasVersion5.
	version5         = 5
	supportedVersion = version5
)

const (
	versionCounter       = "version"
	upgradeRetryInterval = 250 * time.Millisecond
	upgradeTimeout       = time.Minute
)

// ErrUpgradePending refuses a command whose version is not yet supported by every replica.
var ErrUpgradePending = &RefusalError{Code: "upgrade_pending", Message: "not every server is upgraded"}

// upgradeInput holds what the migration to version2 cannot compute with rules that never change.
type upgradeInput struct {
	PolicyRevision uint64      `json:"policy_revision"`
	PolicyRules    PolicyRules `json:"policy_rules"`
	// Services are those of the newest recording, and so the targets of the fleet-wide rollouts.
	Services []string `json:"services,omitempty"`
}

var upgradeCommand = defineCommand("upgrade", version2, applyUpgrade)

func (v *View) getVersion() int { return max(version1, int(v.getCounter(versionCounter))) }

func applyUpgrade(tx *transaction, input upgradeInput) (none struct{}, err error) {
	if tx.getVersion() >= version2 {
		return none, nil
	}
	if policy, _ := tx.GetPolicy(); policy.Revision != input.PolicyRevision {
		return none, newRefusal(ErrConflict, "the upgrade is for policy revision %d; the current one is %d",
			input.PolicyRevision, policy.Revision)
	}
	tx.putRecord(tableCounters, versionCounter, version2)
	tx.putRecord(TablePolicy, policyRulesKey, input.PolicyRules)
	tx.buildSnapshotIndex()
	tx.openLegacy().MigrateToVersion2(input.Services)
	// These tables are small, and replicas of version1 can differ in them without an error.
	tx.batch.StartStateHash(TablePolicy, legacy.TableRollouts, TableHalts, TableSnapshots, TableTokens)
	return none, nil
}

// selectEntryVersion returns the version for a new entry whose command needs requiredVersion. It is never below
// the state's version, so that an older release stops instead of applying its rules to an upgraded state.
func (l *Ledger) selectEntryVersion(ctx context.Context, requiredVersion int) (version int, err error) {
	err = l.ReadUnrecovered(func(view *View) error {
		version = view.getVersion()
		return nil
	})
	if err != nil || version >= requiredVersion {
		return version, err
	}
	if err := l.upgradeState(ctx, requiredVersion); err != nil {
		return 0, err
	}
	return l.selectEntryVersion(ctx, version1)
}

// RequireCommittedConfig is a linearizable read. If rollouts of version1 exist, whose values only the migration to version2
// commits, it migrates the state or returns ErrUpgradePending.
func (l *Ledger) RequireCommittedConfig(ctx context.Context) error {
	needsUpgrade := false
	err := l.Read(ctx, func(view *View) error {
		needsUpgrade = view.getVersion() < version2 && len(view.OpenLegacy().ListRollouts(1)) > 0
		return nil
	})
	if err != nil || !needsUpgrade {
		return err
	}
	return l.upgradeToVersion2(ctx)
}

// RequireVersion4 migrates the state to version4, or returns ErrUpgradePending with the server that prevents it.
func (l *Ledger) RequireVersion4(ctx context.Context) error {
	_, err := l.selectEntryVersion(ctx, version4)
	return err
}

// RequireVersion5 migrates the state to version5, or returns ErrUpgradePending with the server that prevents it.
func (l *Ledger) RequireVersion5(ctx context.Context) error {
	_, err := l.selectEntryVersion(ctx, version5)
	return err
}

// upgradeState migrates the state to targetVersion, one version at a time, unless that has happened.
func (l *Ledger) upgradeState(ctx context.Context, targetVersion int) error {
	if err := l.upgradeToVersion2(ctx); err != nil || targetVersion < version3 {
		return err
	}
	if err := proposeUpgrade(ctx, l, upgradeToVersion3Command); err != nil || targetVersion < version4 {
		return err
	}
	if err := proposeUpgrade(ctx, l, upgradeToVersion4Command); err != nil || targetVersion < version5 {
		return err
	}
	return proposeUpgrade(ctx, l, upgradeToVersion5Command)
}

// proposeUpgrade commits a migration without input, unless the state has its version. The state must have the version before it.
func proposeUpgrade[Input any](ctx context.Context, l *Ledger, upgrade command[Input, struct{}]) error {
	var isUpgraded bool
	err := l.Read(ctx, func(view *View) error {
		isUpgraded = view.getVersion() >= upgrade.version
		return nil
	})
	if err != nil || isUpgraded {
		return err
	}
	if err := checkVersionSupport(l.ListReplicas(ctx), upgrade.version); err != nil {
		return err
	}
	_, err = upgrade.proposeEntry(ctx, l, upgrade.version, "", *new(Input))
	return err
}

func (l *Ledger) upgradeToVersion2(ctx context.Context) error {
	var policy Policy
	var recording Snapshot
	var version int
	err := l.Read(ctx, func(view *View) error {
		version = view.getVersion()
		policy, _ = view.GetPolicy()
		if len(view.OpenLegacy().ListRollouts(1)) > 0 {
			recording, _ = view.GetLatestRecording()
		}
		return nil
	})
	if err != nil || version >= version2 {
		return err
	}
	if err := checkVersionSupport(l.ListReplicas(ctx), version2); err != nil {
		return err
	}
	rules, err := computePolicyRules(policy.Document)
	if err != nil {
		return fmt.Errorf("revision %d of the policy: %w", policy.Revision, err)
	}
	input := upgradeInput{PolicyRevision: policy.Revision, PolicyRules: rules}
	if recording.ID != "" && l.listServices != nil {
		input.Services, err = l.listServices(ctx, recording.ID)
		if err != nil {
			return fmt.Errorf("read the services of snapshot %.12s: %w", recording.ID, err)
		}
	}
	_, err = upgradeCommand.proposeEntry(ctx, l, version2, "", input)
	return err
}

func checkVersionSupport(replicas []ReplicaStatus, version int) error {
	for _, replica := range replicas {
		if replica.SupportedVersion >= version {
			continue
		}
		problem := "runs an older release: upgrade and start it"
		if replica.State == replication.StateUnreachable {
			problem = "is unreachable: upgrade and start it"
		} else if replica.SupportedVersion < version3 {
			problem = "runs an older release, 0.3.0 or earlier, which has no rolling upgrade: stop all processes, and start them with this release"
		}
		return newRefusal(ErrUpgradePending, "this needs ledger version %d on every server, and server %s %s", version, replica.Address, problem)
	}
	return nil
}

// upgradeWhenSupported returns once the state has supportedVersion and any restore is complete, or the replica stops.
func (l *Ledger) upgradeWhenSupported() {
	loggedError := ""
	for {
		ctx, cancel := context.WithTimeout(context.Background(), upgradeTimeout)
		// A restore comes first, because an upgrade needs every replica and its completion only a majority.
		err := l.completeRestore(ctx)
		if err == nil {
			err = l.upgradeState(ctx, supportedVersion)
		}
		cancel()
		if err == nil {
			return
		}
		if !errors.Is(err, ErrUnavailable) && err.Error() != loggedError {
			loggedError = err.Error()
			l.logger.Warn("ledger upgrade is pending", "error", loggedError)
		}
		select {
		case <-l.Done():
			return
		case <-time.After(upgradeRetryInterval):
		}
	}
}

// HasCurrentConfig reports whether the ledger has version2, which added the desired config and the history.
func (v *View) HasCurrentConfig() bool { return v.getVersion() >= version2 }

// hasVersion reports whether the local replica has at least version. A proposer may use a stale answer, because the version only grows.
func (l *Ledger) hasVersion(version int) (isUpgraded bool) {
	// The read fails only once the replica is closed, and so does the proposal.
	_ = l.ReadUnrecovered(func(view *View) error {
		isUpgraded = view.getVersion() >= version
		return nil
	})
	return isUpgraded
}
