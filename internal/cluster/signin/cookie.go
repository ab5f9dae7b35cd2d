package signin

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"time"

	"github.com/kobaltline/twin/api"
)

const (
	cookieLifetime   = 90 * 24 * time.Hour
	minCookieKeySize = 32
)

// CookieKey is the half of a browser's credential that its scripts hold, and send in api.CookieKeyHeader. The other half is a cookie
// that they cannot read. A browser sends a cookie to every port of a host, and with forged requests, so that alone is useless too.
type CookieKey string

// ReadCookieKey returns "" unless r has a key of a sufficient size.
func ReadCookieKey(r *http.Request) CookieKey {
	if key := r.Header.Get(api.CookieKeyHeader); len(key) >= minCookieKeySize {
		return CookieKey(key)
	}
	return ""
}

// newCookie has a name of its own for each key, so that clusters on one host do not replace each other's.
func (k CookieKey) newCookie() *http.Cookie {
	name := fmt.Sprintf("__Host-twin-%.6x", sha256.Sum256([]byte("name "+k)))
	return &http.Cookie{Name: name, Path: "/", Secure: true, HttpOnly: true, SameSite: http.SameSiteStrictMode}
}

func (k CookieKey) newCipher() cipher.AEAD {
	key := sha256.Sum256([]byte("key " + k))
	// Neither call fails for a key of 32 bytes.
	block, _ := aes.NewCipher(key[:])
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

// StoreSecret sets the cookie that holds a bearer token under k.
func (k CookieKey) StoreSecret(w http.ResponseWriter, secret string) {
	cookie := k.newCookie()
	cookie.Value, cookie.MaxAge = base64.RawURLEncoding.EncodeToString(k.newCipher().Seal(nil, nil, []byte(secret), nil)), int(cookieLifetime.Seconds())
	http.SetCookie(w, cookie)
}

// DeleteSecret makes the browser delete the cookie of k.
func (k CookieKey) DeleteSecret(w http.ResponseWriter) {
	cookie := k.newCookie()
	cookie.MaxAge = -1
	http.SetCookie(w, cookie)
}

// LoadSecret returns the bearer token in the cookie of k, or "".
func (k CookieKey) LoadSecret(r *http.Request) string {
	cookie, err := r.Cookie(k.newCookie().Name)
	if err != nil {
		return ""
	}
	sealed, _ := base64.RawURLEncoding.DecodeString(cookie.Value) // A damaged value does not decrypt.
	secret, _ := k.newCipher().Open(nil, nil, sealed, nil)
	return string(secret)
}
