package api

// CookieKeyHeader holds a random text of at least 32 characters. With it, POST /v1/sign-in puts the token into a cookie instead of
// its response, and other requests authenticate with that cookie.
const CookieKeyHeader = "Twin-Cookie-Key"

// SignInMethods is the body of GET /v1/sign-in.
type SignInMethods struct {
	// Issuer is that of the identity provider for people, if the policy has one.
	Issuer string `json:"issuer,omitempty"`
}

// Authorization is a sign-in at the identity provider. POST /v1/sign-in/authorizations takes RedirectURI, and fills in all but Code.
type Authorization struct {
	RedirectURI string `json:"redirect_uri"`
	// URL is where the user signs in. The provider then redirects to RedirectURI, with State and Code in the query.
	URL      string `json:"url,omitempty"`
	State    string `json:"state,omitempty"`
	Verifier string `json:"verifier,omitempty"`
	Code     string `json:"code,omitempty"`
}

// SignInRequest is the body of POST /v1/sign-in. It has one of a SignInCode, Token and Authorization.
type SignInRequest struct {
	SignInCode
	Token         string         `json:"token,omitempty"`
	Authorization *Authorization `json:"authorization,omitempty"`
}
