package ledger

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
)

// SecretPrefix starts each reference to a secret value.
const SecretPrefix = "secret:"

const (
	// tableSecrets maps a reference to its Secret, and tableSecretIndex a digest of the key and the value to the reference.
	tableSecrets     Table = 'X'
	tableSecretIndex Table = 'Z'
)

// Secret is the value of a secret key. Changes, snapshots and reports have only its random reference,
// so no digest that a viewer can read depends on the value.
type Secret struct {
	Reference string `json:"reference"`
	Key       string `json:"key"`
	// Value is JSON text.
	Value string `json:"value"`
	// Submitter is empty before version3. Equal references would let one submitter confirm a guess of another's value.
	Submitter string `json:"submitter,omitempty"`
}

var saveSecretsCommand = defineCommand("save_secrets", version2, applySaveSecrets)

// SaveSecrets returns a reference for each of secrets, which is the same each time for one key, value and submitter.
func (l *Ledger) SaveSecrets(ctx context.Context, secrets []Secret) (references []string, err error) {
	hasVersion3 := false
	err = l.ReadUnrecovered(func(view *View) error {
		hasVersion3 = view.HasVersion3()
		return nil
	})
	if err != nil {
		return nil, err
	}
	for index := range secrets {
		if !hasVersion3 {
			secrets[index].Submitter = ""
		}
		var random [16]byte
		_, _ = rand.Read(random[:]) // It never fails.
		secrets[index].Reference = fmt.Sprintf("%s%x", SecretPrefix, random)
	}
	return saveSecretsCommand.executeIdempotent(ctx, l, secrets)
}

func applySaveSecrets(tx *transaction, secrets []Secret) (references []string, err error) {
	for _, secret := range secrets {
		digest := fmt.Sprintf("%x%s", sha256.Sum256([]byte(secret.Key+keySeparator+secret.Value)), secret.Submitter)
		reference, found := getRecord[string](tx.View, tableSecretIndex, digest)
		if !found {
			reference = secret.Reference
			tx.putRecord(tableSecretIndex, digest, reference)
			tx.putRecord(tableSecrets, reference, secret)
		}
		references = append(references, reference)
	}
	return references, nil
}

// GetSecret returns the secret with the given reference.
func (v *View) GetSecret(reference string) (Secret, bool) {
	return getRecord[Secret](v, tableSecrets, reference)
}
