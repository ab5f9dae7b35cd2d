// Package signin verifies the identities of OpenID Connect providers, and keeps a browser's credential from its scripts.
package signin

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"golang.org/x/sync/singleflight"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/base/durable"
)

const (
	providerTimeout = 5 * time.Second
	// minFetchInterval keeps tokens with unknown keys from flooding the provider.
	minFetchInterval = 5 * time.Second
	// maxMetadataAge bounds how long a key that a reachable provider has withdrawn stays valid.
	maxMetadataAge = 10 * time.Minute
	maxKeySetBytes = 1 << 20
)

// metadata is what a provider publishes. It is kept on disk, so that a halt works while the provider is down.
type metadata struct {
	AuthorizationURL string             `json:"authorization_endpoint"`
	TokenURL         string             `json:"token_endpoint"`
	UserInfoURL      string             `json:"userinfo_endpoint"`
	KeySetURL        string             `json:"jwks_uri"`
	Scopes           []string           `json:"scopes_supported"`
	KeySet           jose.JSONWebKeySet `json:"key_set"`
}

// fetchState is the outcome of the requests to one issuer.
type fetchState struct {
	// latest is nil until a fetch has succeeded, also an earlier process's.
	latest      *metadata
	attemptedAt time.Time
	err         error
}

// Providers caches the metadata of identity providers. It is safe for concurrent use.
type Providers struct {
	directory, clientSecret string
	client                  *http.Client

	fetches singleflight.Group
	mutex   sync.Mutex
	states  map[string]fetchState
}

// NewProviders returns a cache with files in directory. clientSecret is empty if twin is a public client of the first provider.
func NewProviders(directory, clientSecret string) *Providers {
	return &Providers{directory: directory, clientSecret: clientSecret, client: &http.Client{Timeout: providerTimeout}, states: map[string]fetchState{}}
}

func (p *Providers) getCachePath(issuer string) string {
	return filepath.Join(p.directory, fmt.Sprintf("identity-provider-%.8x.json", sha256.Sum256([]byte(issuer))))
}

func (p *Providers) getState(issuer string) fetchState {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state, found := p.states[issuer]
	if !found {
		var stored metadata
		if content, err := os.ReadFile(p.getCachePath(issuer)); err == nil && json.Unmarshal(content, &stored) == nil {
			state.latest = &stored
		}
		p.states[issuer] = state
	}
	return state
}

// RefreshMetadata fetches an issuer's metadata if that is due, and returns the error of the latest attempt. Call it periodically.
func (p *Providers) RefreshMetadata(ctx context.Context, issuer string) error {
	if state := p.getState(issuer); state.err == nil && time.Since(state.attemptedAt) < maxMetadataAge {
		return nil
	}
	return p.refetchMetadata(ctx, issuer).err
}

// refetchMetadata asks the provider, unless it has been asked within minFetchInterval.
func (p *Providers) refetchMetadata(ctx context.Context, issuer string) fetchState {
	results := p.fetches.DoChan(issuer, func() (any, error) {
		state := p.getState(issuer)
		if time.Since(state.attemptedAt) < minFetchInterval {
			return state, nil
		}
		fetched, err := p.fetchMetadata(issuer)
		if err == nil {
			state.latest = fetched
			encoded, _ := json.Marshal(fetched) // It was decoded from JSON.
			// A server whose disk is full still has the metadata in memory.
			_ = durable.WriteFile(p.getCachePath(issuer), encoded, 0o600)
		}
		state.attemptedAt, state.err = time.Now(), err
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.states[issuer] = state
		return state, nil
	})
	select {
	case result := <-results:
		return result.Val.(fetchState)
	case <-ctx.Done():
		return fetchState{latest: p.getState(issuer).latest, err: ctx.Err()}
	}
}

func (p *Providers) fetchMetadata(issuer string) (*metadata, error) {
	ctx, cancel := context.WithTimeout(oidc.ClientContext(context.Background(), p.client), providerTimeout)
	defer cancel()
	provider, err := oidc.NewProvider(ctx, issuer)
	if err != nil {
		return nil, err
	}
	fetched := &metadata{}
	if err := provider.Claims(fetched); err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fetched.KeySetURL, nil)
	if err != nil {
		return nil, err
	}
	response, err := p.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var keySet struct{ Keys []json.RawMessage }
	if err := json.NewDecoder(io.LimitReader(response.Body, maxKeySetBytes)).Decode(&keySet); err != nil {
		return nil, fmt.Errorf("the key set has the status %s: %w", response.Status, err)
	}
	fetched.KeySet.Keys = nil
	for _, encoded := range keySet.Keys {
		// RFC 7517 has a reader ignore a key of an unknown type.
		if key := new(jose.JSONWebKey); key.UnmarshalJSON(encoded) == nil && key.IsPublic() && key.Use != "enc" {
			fetched.KeySet.Keys = append(fetched.KeySet.Keys, *key)
		}
	}
	if len(fetched.KeySet.Keys) == 0 {
		return nil, errors.New("the key set has no public signing key")
	}
	return fetched, nil
}

// getMetadata returns the cached metadata, and fetches it if there is none.
func (p *Providers) getMetadata(ctx context.Context, issuer string) (*metadata, error) {
	state := p.getState(issuer)
	if state.latest == nil {
		state = p.refetchMetadata(ctx, issuer)
	}
	if state.latest == nil {
		return nil, newOutageError(issuer, state.err)
	}
	return state.latest, nil
}

// getCurrentMetadata returns what the provider publishes after the call has begun. It waits for the end of minFetchInterval.
func (p *Providers) getCurrentMetadata(ctx context.Context, issuer string) (*metadata, error) {
	state := p.getState(issuer)
	if state.err == nil {
		select {
		case <-time.After(time.Until(state.attemptedAt.Add(minFetchInterval))):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if state = p.refetchMetadata(ctx, issuer); state.err != nil {
		return nil, newOutageError(issuer, state.err)
	}
	return state.latest, nil
}

func newOutageError(issuer string, cause error) error {
	return api.Errorf(api.CodeUnavailable, "the identity provider %s does not answer: %.400v", issuer, cause)
}
