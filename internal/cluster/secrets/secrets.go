// Package secrets replaces the secret values of a change with references into the ledger, and resolves those again.
package secrets

import (
	"cmp"
	"context"
	"maps"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/catalog"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// Sealer saves secret values in the ledger.
type Sealer struct {
	ledger  *replica.Replica
	catalog *catalog.Catalog
}

// NewSealer takes the keys that are secret from the recordings of snapshots.
func NewSealer(ledger *replica.Replica, snapshots *catalog.Catalog) *Sealer {
	return &Sealer{ledger: ledger, catalog: snapshots}
}

// mapValues returns a copy of change in which convert has replaced each value of `set`, and each default of
// a controller's setting but the empty string.
func mapValues(change *spec.Change, convert func(key string, value spec.Value) spec.Value) *spec.Change {
	mapped := change.MapEdits(func(edit spec.Edit) spec.Edit {
		edit.Set = maps.Clone(edit.Set)
		for key, value := range edit.Set {
			edit.Set[key] = convert(key, value)
		}
		return edit
	})
	mapped.Controllers = maps.Clone(change.Controllers)
	for name, process := range change.Controllers {
		process.Settings = maps.Clone(process.Settings)
		for key, value := range process.Settings {
			if value != spec.NewStringValue("") {
				process.Settings[key] = convert(key, value)
			}
		}
		mapped.Controllers[name] = process
	}
	return mapped
}

// SealAllSecrets is sealSecrets for the keys that are secret in the rehearsed fleet or in the newest recording.
func (s *Sealer) SealAllSecrets(ctx context.Context, rehearsed *spec.FleetConfig, change *spec.Change) (*spec.Change, error) {
	var latest ledger.Snapshot
	err := s.ledger.ReadLocal(func(view *ledger.View) error {
		latest, _ = view.GetLatestRecording()
		if _, key := unsealPublicValues(view, rehearsed, change); key != "" {
			return spec.Errorf("", 0, "%s is no longer a secret key; give its value instead of a reference", key)
		}
		return authorizeReferences(ctx, view, change)
	})
	if err = cmp.Or(err, checkEffectsReadNoSecret(rehearsed, change)); err == nil {
		change, err = s.sealSecrets(ctx, rehearsed, change)
	}
	if err != nil || latest.ID == "" {
		return change, err
	}
	recording, err := s.catalog.LoadRecording(ctx, latest.ID)
	if err != nil {
		return nil, err
	}
	newest := recording.Config
	newest.Controllers = rehearsed.Controllers
	return s.sealSecrets(ctx, &newest, change)
}

// checkEffectsReadNoSecret refuses a value with a secret member for a key with effects, which would be evaluated on its reference.
func checkEffectsReadNoSecret(fleet *spec.FleetConfig, change *spec.Change) (err error) {
	mapValues(change, func(key string, value spec.Value) spec.Value {
		if len(fleet.Keys[key].Effects) > 0 && fleet.RedactValue(key, value) == spec.RedactedValue {
			err = spec.Errorf("", 0, "%s has effects, which cannot read a value with a secret member; move the secret to another key, or declare %[1]s `secret: false`", key)
		}
		return value
	})
	return err
}

// SealStoredChange is sealSecrets for a change that was accepted before one of its values counted as secret, or as public.
// The result keeps the digest of change, and does not depend on the caller, so that its verdicts do not either.
func (s *Sealer) SealStoredChange(ctx context.Context, snapshotID string, change *spec.Change) (*spec.Change, error) {
	topology, err := s.catalog.GetTopology(ctx, snapshotID)
	if err != nil {
		return nil, err
	}
	var unsealed *spec.Change
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		unsealed, _ = unsealPublicValues(view, &topology.Config, change)
		return nil
	})
	if err != nil {
		return nil, err
	}
	sealed, err := s.sealSecrets(access.WithToken(ctx, ledger.Token{}), &topology.Config, unsealed)
	if err != nil {
		return nil, err
	}
	return sealed.WithDigest(change.Digest()), nil
}

// unsealPublicValues returns change with the values of the references whose keys have since become public, and that rehearsals
// on fleet read. It also returns one such key, or "".
func unsealPublicValues(view *ledger.View, fleet *spec.FleetConfig, change *spec.Change) (unsealed *spec.Change, publicKey string) {
	fleet = fleet.UpgradeControllers(change)
	unsealed = mapValues(change, func(key string, value spec.Value) spec.Value {
		plain, _ := UnsealValue(view, key, value) // The start refuses an unknown reference.
		if plain == value || !fleet.IsReadInPublic(key) || fleet.IsSecretValue(key, plain) {
			return value
		}
		publicKey = key
		return plain
	})
	return unsealed, publicKey
}

// sealSecrets saves the secret values of change in the ledger, and returns the change with their references.
func (s *Sealer) sealSecrets(ctx context.Context, fleet *spec.FleetConfig, change *spec.Change) (*spec.Change, error) {
	fleet = fleet.UpgradeControllers(change)
	change = fleet.RemovePreviousSecrets(change)
	caller := access.GetToken(ctx)
	change, err := s.sealOrder(ctx, fleet, change, caller.Name)
	if err != nil {
		return nil, err
	}
	var secrets []ledger.Secret
	indexes := map[ledger.Secret]int{}
	mapValues(change, func(key string, value spec.Value) spec.Value {
		if fleet.RedactValue(key, value) == spec.RedactedValue {
			secret := ledger.Secret{Key: key, Value: string(revision.NewValue(value))}
			indexes[secret], secret.Submitter = len(secrets), caller.Name
			secrets = append(secrets, secret)
		}
		return value
	})
	if len(secrets) == 0 {
		return change, nil
	}
	references, err := s.saveSecrets(ctx, secrets)
	if err != nil {
		return nil, err
	}
	return mapValues(change, func(key string, value spec.Value) spec.Value {
		if index, isSecret := indexes[ledger.Secret{Key: key, Value: string(revision.NewValue(value))}]; isSecret {
			return spec.Value(references[index])
		}
		return value
	}), nil
}

func (s *Sealer) saveSecrets(ctx context.Context, secrets []ledger.Secret) (references []string, err error) {
	err = s.ledger.CallWithTimeout(ctx, func(ctx context.Context) (err error) {
		references, err = s.ledger.SaveSecrets(ctx, secrets)
		return err
	})
	return references, err
}

// authorizeReferences returns an error if change refers to another submitter's secret value, unless the caller is an operator.
// Any viewer can read a reference, and could otherwise confirm a guess of its value, or push that to another service.
func authorizeReferences(ctx context.Context, view *ledger.View, change *spec.Change) (err error) {
	caller := access.GetToken(ctx)
	authorizeValue := func(key string, value spec.Value) spec.Value {
		if mix.IsSecretReference(value) && !api.Role(caller.Role).Includes(api.RoleOperator) {
			if secret, found := view.GetSecret(string(value)); found && secret.Submitter != caller.Name {
				err = api.Errorf(api.CodeForbidden, "only its submitter or an operator may reuse the secret value of %s, or compare a change file with it", key)
			}
		}
		return value
	}
	mapValues(change, authorizeValue)
	for _, names := range change.Order {
		if reference, found := spec.FindOrderReference(names); found {
			authorizeValue(orderSecretKey, reference)
		}
	}
	return err
}

// UnsealValue returns the value for which a reference stands, and any other value unchanged.
func UnsealValue(view *ledger.View, key string, value spec.Value) (spec.Value, error) {
	if !mix.IsSecretReference(value) {
		return value, nil
	}
	secret, err := getSecretValue(view, key, value)
	if err != nil {
		return value, err
	}
	return secret.Decode(), nil
}

func getSecretValue(view *ledger.View, key string, reference spec.Value) (revision.Value, error) {
	secret, found := view.GetSecret(string(reference))
	if !found || secret.Key != key {
		return "", api.Errorf(api.CodeGateRefused, "%s is not a reference to a value of %s in this cluster; rehearse the change with the value itself", reference, key)
	}
	return revision.Value(secret.Value), nil
}

// UnsealChange returns change as its file has it, if the caller of ctx may use its references.
func UnsealChange(ctx context.Context, view *ledger.View, change *spec.Change) (file *spec.Change, err error) {
	if err := authorizeReferences(ctx, view, change); err != nil {
		return nil, err
	}
	file = mapValues(change, func(key string, value spec.Value) spec.Value {
		unsealed, _ := UnsealValue(view, key, value) // The start refuses an unknown reference.
		return unsealed
	})
	file.Order, err = UnsealOrder(view, file.Order)
	return file, err
}
