package token_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/keeper/link"
	"harborlane.example/spliced/internal/keeper/token"
)

var (
	issuer = token.Issuer{Secret: curve.Scalar{1}}
	terms  = token.Terms{Name: "user-7", Uses: 2, Expires: 2000, Budget: 50_000}
)

func TestATokenHoldsOnlyWhereAndWhileItWasMeantTo(t *testing.T) {
	text, err := issuer.Issue(terms)
	require.NoError(t, err)
	got, err := issuer.Check(" "+text+"\r\n", time.Unix(1999, 0))
	require.NoError(t, err)
	require.Equal(t, terms, got)

	_, err = issuer.Check(text, time.Unix(2000, 0))
	require.ErrorContains(t, err, "expired")
	_, err = token.Issuer{Secret: issuer.Secret, Revoked: []string{terms.Name}}.Check(text, time.Unix(0, 0))
	require.ErrorContains(t, err, "revoked")
	_, err = token.Issuer{Secret: curve.Scalar{2}}.Check(text, time.Unix(0, 0))
	require.ErrorContains(t, err, "another service")
	for _, bad := range []token.Terms{{Uses: 1}, {Name: "a b", Uses: 1}, {Name: "none"}} {
		_, err = issuer.Issue(bad)
		require.Error(t, err)
	}
}

func TestARevocationTakesEffectOrIsRefused(t *testing.T) {
	text, err := issuer.Issue(terms)
	require.NoError(t, err)
	revoking := issuer
	require.NoError(t, revoking.Revoke(" "+terms.Name+"\n"))
	_, err = revoking.Check(text, time.Unix(0, 0))
	require.ErrorContains(t, err, "revoked")

	require.ErrorContains(t, revoking.Revoke("user-6 user-7"), "a token's name is")
	for _, i := range []token.Issuer{issuer, {Secret: curve.Scalar{2}}} {
		require.ErrorContains(t, i.Revoke(text), terms.Name)
	}
}

func FuzzNoOtherTermsPass(f *testing.F) {
	text, err := issuer.Issue(terms)
	require.NoError(f, err)
	for i := range text {
		f.Add(text[:i] + "A" + text[i+1:])
		f.Add(text[:i])
	}
	f.Fuzz(func(t *testing.T, text string) {
		if got, err := issuer.Check(text, time.Unix(0, 0)); err == nil {
			require.Equal(t, terms, got)
		} else {
			require.ErrorIs(t, err, link.BadToken)
		}
	})
}
