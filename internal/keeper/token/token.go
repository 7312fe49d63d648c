// Package token issues and checks the tokens with which a node enrols at a vault or a tower.
//
// A token carries its own terms under a MAC, so an operator can issue one for each user without touching the service.
// The service counts enrolments by the token's name.
package token

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/keeper/link"
)

const (
	prefix  = "keep_"
	macSize = 16
)

// Terms are what a token allows. Tokens with one name share its counts.
type Terms struct {
	// Name is the operator's, such as a user's account. Events carry it.
	Name string `cbor:"1,keyasint"`
	// Uses is how many wallets or channels may enrol.
	Uses uint32 `cbor:"2,keyasint"`
	// Expires is the Unix time from which it enrols no more, or zero. What has enrolled stays.
	Expires int64 `cbor:"3,keyasint,omitzero"`
	// Budget is the most that a tower's operator will give to sponsor closes.
	Budget ln.Sat `cbor:"4,keyasint,omitzero"`
}

// Issuer makes and checks one service's tokens.
type Issuer struct {
	// Secret is the service's key.
	Secret curve.Scalar
	// Revoked has the names that enrol no more.
	Revoked []string
}

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

var errBadName = errors.New("a token's name is 1 to 64 letters, digits, dots, hyphens and underscores, and begins with a letter or digit")

// Revoke adds to Revoked. It refuses what no token can be named, and a token's text, since neither would revoke anything.
func (i *Issuer) Revoke(name string) error {
	name = strings.TrimSpace(name)
	switch t, _ := i.open(name); {
	case t.Name != "":
		return fmt.Errorf("that is the text of a token, and not its name, which is %.64q", t.Name)
	case validName.MatchString(name):
		i.Revoked = append(i.Revoked, name)
	case name != "":
		return fmt.Errorf("%.20q: %w", name, errBadName)
	}
	return nil
}

// Issue returns a token's text.
func (i Issuer) Issue(t Terms) (string, error) {
	if !validName.MatchString(t.Name) {
		return "", errBadName
	}
	if t.Uses == 0 {
		return "", errors.New("a token needs at least one use")
	}
	terms, err := cbor.Marshal(t)
	if err != nil {
		return "", err
	}
	return prefix + base64.RawURLEncoding.EncodeToString(append(terms, i.mac(terms)...)), nil
}

// Check returns a token's terms, or a refusal with the code link.BadToken.
func (i Issuer) Check(text string, now time.Time) (Terms, error) {
	text = strings.TrimSpace(text)
	t, ours := i.open(text)
	switch {
	case !strings.HasPrefix(text, prefix):
		return Terms{}, link.BadToken.Errorf("enrolling needs a token, which begins with %s", prefix)
	case !ours:
		return Terms{}, link.BadToken.Errorf("the token is incomplete, or another service issued it")
	case t.Expires != 0 && now.Unix() >= t.Expires:
		return Terms{}, link.BadToken.Errorf("the token has expired")
	case slices.Contains(i.Revoked, t.Name):
		return Terms{}, link.BadToken.Errorf("the token has been revoked")
	}
	return t, nil
}

// open returns the terms of any token, and whether this service has issued it.
func (i Issuer) open(text string) (t Terms, ours bool) {
	encoded, prefixed := strings.CutPrefix(text, prefix)
	raw, err := base64.RawURLEncoding.DecodeString(encoded)
	if !prefixed || err != nil || len(raw) < macSize {
		return t, false
	}
	terms, mac := raw[:len(raw)-macSize], raw[len(raw)-macSize:]
	if cbor.Unmarshal(terms, &t) != nil {
		return Terms{}, false
	}
	return t, hmac.Equal(mac, i.mac(terms))
}

// ErrUsedUp refuses an enrolment past a token's Uses.
var ErrUsedUp = link.BadToken.Errorf("the token has been used up")

func (i Issuer) mac(terms []byte) []byte {
	h := hmac.New(sha256.New, i.Secret[:])
	h.Write([]byte("spliced enrolment token"))
	h.Write(terms)
	return h.Sum(nil)[:macSize]
}
