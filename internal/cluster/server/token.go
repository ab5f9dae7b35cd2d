package server

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/admission"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const maxTokenNameBytes = 128

func describeToken(token ledger.Token) api.Token {
	return api.Token{
		ID: token.ID, Name: token.Name, Role: api.Role(token.Role), CreatedAt: token.CreatedAt, ExpiresAt: token.ExpiresAt,
		Teams: token.Teams, CreatedBy: token.CreatedBy, Issuer: token.Issuer,
	}
}

func describeTokens(tokens []ledger.Token) api.TokenList {
	list := api.TokenList{Tokens: []api.Token{}}
	for _, token := range tokens {
		list.Tokens = append(list.Tokens, describeToken(token))
	}
	return list
}

func checkCallerName(name string, maxBytes int) error {
	if name == "" || len(name) > maxBytes || strings.ContainsFunc(name, unicode.IsControl) {
		return api.Errorf(api.CodeInvalidInput, "token name %.200q must have 1 to %d bytes and no control character", name, maxBytes)
	}
	if ledger.IsInternalActor(name) {
		return api.Errorf(api.CodeInvalidInput, "token name %q is reserved", name)
	}
	return nil
}

func (s *Server) checkTeamsExist(teams []string) error {
	if len(teams) == 0 {
		return nil
	}
	rules, err := s.ledger.ReadRules()
	for _, team := range teams {
		if _, found := rules.Teams[team]; !found && err == nil {
			return api.Errorf(api.CodeInvalidInput, "the policy has no team %.200q%s", team, spec.SuggestName(team, slices.Sorted(maps.Keys(rules.Teams))))
		}
	}
	return err
}

func (s *Server) createToken(r *http.Request) (document api.Token, err error) {
	request, err := decodeBody[api.TokenRequest](r)
	if err != nil {
		return document, err
	}
	if err := cmp.Or(checkCallerName(request.Name, maxTokenNameBytes), s.checkTeamsExist(request.Teams)); err != nil {
		return document, err
	}
	if request.Validity < 0 {
		return document, api.Errorf(api.CodeInvalidInput, "validity %v must not be negative", request.Validity)
	}
	if !request.Role.IsValid() {
		return document, api.Errorf(api.CodeInvalidInput, "role %.80q must be viewer, proposer, operator, importer or admitter", request.Role)
	}
	origin := ledger.TokenOrigin{Teams: slices.Compact(slices.Sorted(slices.Values(request.Teams))), CreatedBy: getCaller(r).Name}
	err = s.ledger.CallWithTimeout(r.Context(), func(ctx context.Context) error {
		token, secret, err := s.ledger.CreateToken(ctx, getRequestID(r), request.Name, string(request.Role), request.Validity.Standard(), origin)
		document = describeToken(token)
		document.Token = secret
		return err
	})
	if err == nil {
		s.logger.Info("token created", "id", document.ID, "name", document.Name, "token_role", document.Role, "caller", getCaller(r).Name)
	}
	return document, err
}

func (s *Server) listTokens(r *http.Request) (list api.TokenList, err error) {
	err = s.ledger.ReadWithTimeout(r.Context(), func(view *ledger.View) error {
		list = describeTokens(slices.DeleteFunc(view.ListTokens(), func(token ledger.Token) bool {
			return token.Revoked || token.IsExpired(time.Now())
		}))
		return nil
	})
	return list, err
}

func (s *Server) revokeTokens(r *http.Request) (list api.TokenList, err error) {
	err = s.ledger.CallWithTimeout(r.Context(), func(ctx context.Context) error {
		revoked, err := s.ledger.RevokeTokens(ctx, getRequestID(r), r.PathValue("id"), getCaller(r).Name)
		list = describeTokens(revoked)
		return err
	})
	for _, token := range list.Tokens {
		s.logger.Info("token revoked", "id", token.ID, "name", token.Name, "caller", getCaller(r).Name)
	}
	if err == nil {
		// After a failure, the next start or their turn ends them.
		if err := admission.RefuseUnauthorizedStarts(r.Context(), s.ledger, s.rollouts); err != nil {
			s.logger.Warn("cannot end the queued starts of revoked tokens", "error", err)
		}
	}
	return list, err
}
