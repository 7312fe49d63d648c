package config

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/crypto/curve"
)

var someTower = fmt.Sprintf("%v@tower.example:9812", curve.Public(curve.Scalar{1}))

func TestAWalletsTowerIsWrittenAndCanBeReplaced(t *testing.T) {
	c, dir := Default(Phone), Dir(t.TempDir())
	c.Tower = Keeper{Address: someTower, Token: "keep_first"}
	text, err := c.Text()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(dir.Path(configFile), append(text, "\n# the user's note\n"...), 0o600))
	for _, tower := range []Keeper{c.Tower, {Address: Declined}, {Address: someTower, Token: "keep_second"}} {
		if tower != c.Tower {
			require.NoError(t, dir.SetTower(tower))
		}
		require.ErrorContains(t, dir.SetTower(Keeper{Address: "tower.example"}), "tower.address")
		read, err := dir.Config()
		require.NoError(t, err)
		require.Equal(t, tower, read.Tower)
		require.Equal(t, c.Accept.Opens, read.Accept.Opens)
	}
	text, err = os.ReadFile(dir.Path(configFile))
	require.NoError(t, err)
	require.Contains(t, string(text), "the user's note")
}

func TestAHubHasNoTowerAndAWalletOnMainnetMustChoose(t *testing.T) {
	hub := Default(Hub)
	hub.Tower.Address = someTower
	require.ErrorContains(t, hub.Check(), "not for a hub")
	wallet := DefaultOn("mainnet", Phone)
	wallet.Vault.Address = Declined
	require.ErrorContains(t, wallet.CheckNew(), "--no-tower")
	require.NoError(t, wallet.Check(), "one of an earlier release goes on")
	require.Len(t, wallet.Unchosen(), 1)
	require.Len(t, DefaultOn("mainnet", Hub).Unchosen(), 1)
	require.Empty(t, DefaultOn("signet", Hub).Unchosen())
	wallet.Tower.Address = Declined
	require.NoError(t, wallet.CheckNew())
}
