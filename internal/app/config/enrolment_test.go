package config

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/keeper/shipping"
)

func TestNoFlippedBitChangesAnEnrolment(t *testing.T) {
	d, e := Dir(t.TempDir()), Enrolment{Present: &Tenancy{Vault: "here", Claim: shipping.Claim{ID: shipping.ClaimID{12, 34}}}}
	require.NoError(t, os.Mkdir(d.Data(), 0o700))
	require.NoError(t, d.SaveEnrolment(e))
	text, err := os.ReadFile(d.enrolmentPath())
	require.NoError(t, err)
	for bit := range 8 * len(text) {
		text[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(d.enrolmentPath(), text, 0o600))
		_, err := d.Enrolment()
		require.ErrorContains(t, err, "damaged", bit)
		text[bit/8] ^= 1 << (bit % 8)
	}
}

func TestAnEnrolmentOfFormat9KeepsItsFormerVault(t *testing.T) {
	d := Dir(t.TempDir())
	require.NoError(t, os.Mkdir(d.Data(), 0o700))
	require.NoError(t, os.WriteFile(d.enrolmentPath(), []byte(`{"Former":{"Vault":"there","Claim":{"ID":[7]}}}`), 0o600))
	e, err := d.Enrolment()
	require.NoError(t, err)
	require.Equal(t, Enrolment{Formers: []Tenancy{{Vault: "there", Claim: shipping.Claim{ID: shipping.ClaimID{7}}}}, Unchecked: true}, e)
}
