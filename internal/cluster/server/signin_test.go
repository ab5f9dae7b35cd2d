package server

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestSignInCodeWorksOnceUntilItExpires(t *testing.T) {
	var codes signInCodes
	now, token := time.Now(), api.Token{ID: "1", Token: "secret"}
	used, expired := testsupport.RequireValue(codes.issueCode(now, token)), testsupport.RequireValue(codes.issueCode(now, token))
	if redeemed, err := codes.redeemCode(now, used.Code); err != nil || redeemed.Token != token.Token {
		t.Fatalf("token %+v, error %v", redeemed, err)
	}
	for code, delay := range map[string]time.Duration{used.Code: 0, "": 0, expired.Code: signInCodeLifetime + time.Second} {
		if _, err := codes.redeemCode(now.Add(delay), code); !api.HasCode(err, api.CodeUnauthenticated) {
			t.Errorf("code %q after %v: error %v", code, delay, err)
		}
	}
}

func TestUnusedSignInCodesAreLimitedPerToken(t *testing.T) {
	var codes signInCodes
	now, token := time.Now(), api.Token{ID: "1"}
	for range maxSignInCodesPerToken {
		testsupport.RequireValue(codes.issueCode(now, token))
	}
	if _, err := codes.issueCode(now, token); !api.HasCode(err, api.CodeOverloaded) {
		t.Errorf("code beyond the limit: error %v", err)
	}
	testsupport.RequireValue(codes.issueCode(now, api.Token{ID: "2"}))
	testsupport.RequireValue(codes.issueCode(now.Add(2*signInCodeLifetime), token))
	if len(codes.grants) != 1 {
		t.Errorf("%d codes remain after the others expired; expected 1", len(codes.grants))
	}
}
