package config

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base32"
	"regexp"
	"slices"
	"strings"
)

// Scope is what the holder of an API token may do.
type Scope string

// The scopes.
const (
	Admin       Scope = "admin"
	InvoiceOnly Scope = "invoice"
	ReadOnly    Scope = "read-only"
	Channels    Scope = "channels"
	Metrics     Scope = "metrics"
)

// Scopes lists them all.
var Scopes = []Scope{Admin, InvoiceOnly, ReadOnly, Channels, Metrics}

// Token derives this scope's token from the admin token. So every machine has the same ones with no
// file to copy, and a new admin token revokes them all.
func (s Scope) Token(admin string) string {
	if s == Admin {
		return admin
	}
	mac := hmac.New(sha256.New, []byte(admin))
	mac.Write([]byte("spliced token " + s))
	return string(s) + "." + base32.StdEncoding.EncodeToString(mac.Sum(nil)[:20])
}

// namedToken is the form of the secrets that package api gives to named tokens.
var namedToken = regexp.MustCompile(`^[a-z0-9_-]+\.[0-9a-f]{56}$`)

// scopeOf says what a token claims to be. For a named token that is its name.
func scopeOf(token string) Scope {
	if prefix, _, _ := strings.Cut(token, "."); slices.Contains(Scopes, Scope(prefix)) || namedToken.MatchString(token) {
		return Scope(prefix)
	}
	return Admin
}
