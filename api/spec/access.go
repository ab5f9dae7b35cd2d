package spec

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"path"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

// OperatorsTeam stands for the operators in a list of teams. No team can have this name.
const OperatorsTeam = "operators"

const (
	maxAccessListLength = 10_000
	maxProviderCount    = 16
)

// Access is the part of the policy that says who may do what.
type Access struct {
	Teams map[string]Team `json:"teams,omitempty"`
	// Urgent holds the teams and submitters that may use the priority urgent, beside operators. If it is nil, a policy without Teams lets everyone.
	Urgent []string `json:"urgent,omitzero"`
	SignIn *SignIn  `json:"sign_in,omitempty"`
}

// Team owns services.
type Team struct {
	// Services holds names, or patterns in the syntax of path.Match.
	Services []string `json:"services,omitempty"`
	// Groups holds the groups of an identity provider whose members belong to the team.
	Groups []string `json:"groups,omitempty"`
}

// SignIn names the OpenID Connect providers, and the groups that have each role. A team's members are at least proposers.
type SignIn struct {
	// Providers has the one with which people sign in first.
	Providers []IdentityProvider `json:"providers"`
	Viewers   []string           `json:"viewers,omitempty"`
	Proposers []string           `json:"proposers,omitempty"`
	Operators []string           `json:"operators,omitempty"`
}

// IdentityProvider is an issuer of identity tokens.
type IdentityProvider struct {
	Issuer string `json:"issuer"`
	// ClientID is also the audience that a token must have.
	ClientID    string   `json:"client_id"`
	NameClaim   string   `json:"name_claim"`
	GroupsClaim string   `json:"groups_claim"`
	Scopes      []string `json:"scopes,omitempty"`
	// Prefix precedes each name and group, so that one provider cannot speak for another's.
	Prefix string `json:"prefix,omitempty"`
}

// IsEmpty reports whether no field is set.
func (a *Access) IsEmpty() bool { return len(a.Teams) == 0 && a.Urgent == nil && a.SignIn == nil }

// MatchesService reports whether one of patterns, which parseServicePattern has checked, selects service.
func MatchesService(patterns []string, service string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		// path.Match lets no wildcard match a slash. No name has a NUL.
		isMatch, _ := path.Match(strings.ReplaceAll(pattern, "/", "\x00"), strings.ReplaceAll(service, "/", "\x00"))
		return isMatch || pattern == service
	})
}

func bindNames(d *decoder, target *[]string, parse func(string) (string, error)) func(string, *yaml.Node) {
	return func(name string, node *yaml.Node) {
		*target = append([]string{}, readList(d, name, node, maxAccessListLength, func(item *yaml.Node) string { return readScalar(d, name, item, parse) })...)
	}
}

func (d *decoder) readTeams(name string, node *yaml.Node) map[string]Team {
	teams := map[string]Team{}
	d.visitMapping(name, node, func(key, value *yaml.Node) {
		teamName := readScalar(d, "a team's name", key, parseName)
		if _, isRepeated := teams[teamName]; isRepeated || teamName == OperatorsTeam {
			d.failf(key, "the team name %q is repeated or reserved", teamName)
		}
		var team Team
		d.readFields("team "+teamName, value, fields{"services": bindNames(d, &team.Services, parseServicePattern), "groups": bindNames(d, &team.Groups, parseName)})
		teams[teamName] = team
	})
	return teams
}

func (d *decoder) readSignIn(name string, node *yaml.Node) *SignIn {
	if isNull(node) {
		return nil
	}
	signIn := &SignIn{}
	d.readFields(name, node, fields{
		"providers": func(name string, node *yaml.Node) {
			signIn.Providers = readList(d, name, node, maxProviderCount, d.readProvider)
		},
		"viewers":   bindNames(d, &signIn.Viewers, parseName),
		"proposers": bindNames(d, &signIn.Proposers, parseName),
		"operators": bindNames(d, &signIn.Operators, parseName),
	})
	if len(signIn.Providers) == 0 {
		d.failf(node, "%s needs at least one entry in providers", name)
	}
	for index, provider := range signIn.Providers {
		isConfusable := func(earlier IdentityProvider) bool {
			return earlier.Issuer == provider.Issuer || earlier.Prefix == provider.Prefix
		}
		if slices.ContainsFunc(signIn.Providers[:index], isConfusable) || index > 0 && provider.Prefix == "" {
			d.failf(node, "provider %d needs an issuer and a prefix of its own", index+1)
		}
	}
	return signIn
}

func (d *decoder) readProvider(node *yaml.Node) (provider IdentityProvider) {
	d.readFields("a provider", node, fields{
		"issuer":       bindScalar(d, &provider.Issuer, parseIssuer),
		"client_id":    bindScalar(d, &provider.ClientID, parseName),
		"name_claim":   bindScalar(d, &provider.NameClaim, parseName),
		"groups_claim": bindScalar(d, &provider.GroupsClaim, parseName),
		"scopes":       bindNames(d, &provider.Scopes, parseName),
		"prefix":       bindScalar(d, &provider.Prefix, parseName),
	}, "issuer", "client_id")
	provider.NameClaim, provider.GroupsClaim = cmp.Or(provider.NameClaim, "email"), cmp.Or(provider.GroupsClaim, "groups")
	return provider
}

// parseIssuer requires TLS beyond this machine, because the issuer's answer decides who is an operator.
func parseIssuer(text string) (string, error) {
	parsed, err := url.Parse(text)
	if err == nil && parsed.Host != "" && parsed.User == nil {
		isLoopback := parsed.Hostname() == "localhost" || net.ParseIP(parsed.Hostname()).IsLoopback()
		if parsed.Scheme == "https" || parsed.Scheme == "http" && isLoopback {
			return text, nil
		}
	}
	return "", fmt.Errorf("%q is not a URL such as https://accounts.example.com", text)
}

func newAccessSchemas() Schema {
	names := newListSchema(nameSchema)
	provider := newObjectSchema(Schema{
		"issuer": nameSchema, "client_id": nameSchema, "name_claim": nameSchema, "groups_claim": nameSchema, "scopes": names, "prefix": nameSchema,
	}, "issuer", "client_id")
	return Schema{
		"teams": newMapSchema(newObjectSchema(Schema{"services": names, "groups": names})), "urgent": names,
		"sign_in": newObjectSchema(Schema{"providers": newListSchema(provider), "viewers": names, "proposers": names, "operators": names}, "providers"),
	}
}
