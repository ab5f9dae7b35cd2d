package access

import (
	"context"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/store/ledger"
)

type tokenKey struct{}

// WithToken returns a context for the work of a request that token has authenticated.
func WithToken(ctx context.Context, token ledger.Token) context.Context {
	return context.WithValue(ctx, tokenKey{}, token)
}

// GetToken returns the token of WithToken, or the zero token for the server's own work.
func GetToken(ctx context.Context) ledger.Token {
	token, _ := ctx.Value(tokenKey{}).(ledger.Token)
	return token
}

// GetCaller returns the caller for which the token of ctx stands.
func GetCaller(ctx context.Context) Caller {
	token := GetToken(ctx)
	credential := ledger.Credential{TokenID: token.ID, Issuer: token.Issuer, Groups: token.Groups}
	return Caller{Name: token.Name, Role: api.Role(token.Role), Teams: token.Teams, Credential: credential}
}
