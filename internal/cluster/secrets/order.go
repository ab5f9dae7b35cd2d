package secrets

import (
	"context"
	"encoding/json"
	"maps"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// orderSecretKey is the ledger.Secret.Key of the secret entries of a change's order.
const orderSecretKey = "(order)"

// sealOrder saves the entries of change.Order that name the members of a secret value, and returns the change with one reference in their place.
func (s *Sealer) sealOrder(ctx context.Context, fleet *spec.FleetConfig, change *spec.Change, submitter string) (*spec.Change, error) {
	public, secret := fleet.SplitOrder(change)
	if len(secret) == 0 {
		return change, nil
	}
	encoded, _ := json.Marshal(secret) // Strings always encode.
	references, err := s.saveSecrets(ctx, []ledger.Secret{{Key: orderSecretKey, Value: string(encoded), Submitter: submitter}})
	if err != nil {
		return nil, err
	}
	sealed := *change
	sealed.Order, public["/"+references[0]] = public, references
	return &sealed, nil
}

// UnsealOrder returns order with the entries for which its references stand.
func UnsealOrder(view *ledger.View, order map[string][]string) (map[string][]string, error) {
	unsealed := maps.Clone(order)
	for pointer, names := range order {
		reference, found := spec.FindOrderReference(names)
		if !found {
			continue
		}
		entries, err := getSecretValue(view, orderSecretKey, reference)
		if err != nil {
			return nil, err
		}
		delete(unsealed, pointer)
		if err := json.Unmarshal([]byte(entries), &unsealed); err != nil {
			return nil, err
		}
	}
	return unsealed, nil
}
