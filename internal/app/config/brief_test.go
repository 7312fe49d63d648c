package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func lightSettings(network string) *Config {
	c := DefaultOn(network, Phone)
	c.Chain.URL, c.Chain.User, c.Chain.Password = "", "", ""
	c.Chain.Electrum, c.Chain.HubElectrum = []string{"ssl://a.example:50002"}, []string{"ssl://hub.example:50002"}
	c.Vault, c.Tower = Keeper{Address: Declined}, Keeper{Address: Declined}
	return c
}

func TestBriefSettingsReadBackAsTheyWere(t *testing.T) {
	for _, network := range []string{"regtest", "signet", "mainnet"} {
		light, full := lightSettings(network), DefaultOn(network, Phone)
		light.Wallet.RestoreHeight = 7
		full.Chain.URL, full.Chain.User, full.Chain.Password = "http://127.0.0.1:1", "u", " it's \"odd\"\n[tower]\x7f"
		for _, c := range []*Config{light, full} {
			text, err := c.briefText()
			require.NoError(t, err)
			require.NotContains(t, string(text), "[settlement]")
			read, err := Parse(text)
			require.NoError(t, err)
			require.Equal(t, c, read)
		}
	}
}

func TestALightPhoneChangesItsServersAndNothingElse(t *testing.T) {
	for name, create := range map[string]func(Dir, *Config, Secrets) error{"brief": Dir.CreateBrief, "commented": Dir.Create} {
		d, c := Dir(filepath.Join(t.TempDir(), name)), lightSettings("regtest")
		c.Chain.Fees = "5"
		require.NoError(t, create(d, c, NewSecrets(c.Consensus())))
		want, err := d.Config()
		require.NoError(t, err)

		before, err := os.ReadFile(d.Path(configFile))
		require.NoError(t, err)
		require.ErrorContains(t, d.SetElectrum(nil, c.Chain.HubElectrum), "does not control")
		require.ErrorContains(t, d.SetElectrum([]string{"no address"}, nil), "chain.electrum")
		after, err := os.ReadFile(d.Path(configFile))
		require.NoError(t, err)
		require.Equal(t, before, after)

		want.Chain.Electrum, want.Chain.HubElectrum = []string{"ssl://b.example:1", "ssl://c.example:2"}, nil
		require.NoError(t, d.SetElectrum(want.Chain.Electrum, nil))
		got, err := d.Config()
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
}
