package phone_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/phone"
)

func TestAPhoneStartsFromAnEncryptedSeed(t *testing.T) {
	w := clitest.NewWorld(t)
	dir, chain := filepath.Join(w.Root, "phone"), phone.Chain{URL: w.Server.URL, User: w.Server.User, Password: w.Server.Password}
	require.ErrorContains(t, phone.CreateEncrypted(dir, phone.Chain{Network: phone.Mainnet, URL: w.Server.URL}, "the first password"), "vault.address")
	require.ErrorContains(t, phone.Create(dir, phone.Chain{Network: phone.Mainnet, URL: w.Server.URL, Vault: phone.None, Tower: phone.None}), "CreateEncrypted")
	require.ErrorContains(t, phone.CreateEncrypted(dir, chain, ""), "at least 12")
	require.NoError(t, phone.CreateEncrypted(dir, chain, "the first password"))
	seed, err := phone.ShowSeed(dir, "the first password")
	require.NoError(t, err)
	require.Len(t, seed, 64)

	require.Error(t, phone.ChangePassword(dir, "the first password", ""), "an empty field decrypts nothing")
	require.NoError(t, phone.ChangePassword(dir, "the first password", "the second password"))
	_, err = phone.Start(t.Context(), dir, nil)
	require.ErrorIs(t, err, phone.ErrNoPassword)
	_, err = phone.Options{Password: "the first password"}.Start(t.Context(), dir)
	require.ErrorIs(t, err, phone.ErrWrongPassword)
	p, err := phone.Options{Password: "the second password", StateDir: w.StateDir()}.Start(t.Context(), dir)
	require.NoError(t, err)
	require.NoError(t, p.Close())
}
