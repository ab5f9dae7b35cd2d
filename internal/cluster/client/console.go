package client

import (
	"context"
	"net/http"
	"time"

	"github.com/kobaltline/twin/api"
)

// SignInLink opens the web console once, signed in with the client's token.
type SignInLink struct {
	URL       string    `json:"url"`
	ExpiresAt time.Time `json:"expires_at"`
}

// CreateSignInLink returns a link to the first server that answers. The code is in the URL's
// fragment, which browsers do not send.
func (c *Client) CreateSignInLink(ctx context.Context) (link SignInLink, err error) {
	for _, address := range c.servers {
		var code api.SignInCode
		if code, err = CallServer[api.SignInCode](ctx, c, address, http.MethodPost, "/v1/sign-in-codes", nil); err == nil {
			return SignInLink{"https://" + address + "/#/sign-in/" + code.Code, code.ExpiresAt}, nil
		}
		if !api.HasCode(err, api.CodeUnavailable) {
			break
		}
	}
	return link, err
}

// GetRehearsalOverview returns the summary of a rehearsal.
func (c *Client) GetRehearsalOverview(ctx context.Context, id string) (api.RehearsalOverview, error) {
	return Call[api.RehearsalOverview](ctx, c, http.MethodGet, "/v1/rehearsals/"+EscapeSegment(id)+"/summary", nil)
}
