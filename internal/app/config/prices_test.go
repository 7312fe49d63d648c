package config

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReloadChargesWhatAStartDoes(t *testing.T) {
	for _, settings := range []string{"", "forwarding.fee_ppm = 1500", "forwarding.base_fee_msat = 3000", "trampoline.fee_ppm = 4000"} {
		dir, text := Dir(t.TempDir()), network+"role = \"hub\"\nliquidity.sell = true\n"+settings
		started, err := Parse([]byte(text))
		require.NoError(t, err)
		// Only a restart ends the relays, so that setting must not make them free.
		for _, more := range []string{"", "\ntrampoline.relay = false"} {
			require.NoError(t, os.WriteFile(dir.Path("spliced.toml"), []byte(text+more), 0o600))
			prices, err := dir.Prices()
			require.NoError(t, err)
			require.Equal(t, started.Policy(), prices.Forwarding.In(started.Policy()), settings)
			require.Equal(t, started.TrampolinePrice(), prices.TrampolineIn(started.TrampolinePrice()), settings)
			require.Equal(t, started.Liquidity.Terms().MinFee, prices.Liquidity.Base)
			require.Equal(t, started.Liquidity.Terms().FeePPM, prices.Liquidity.PPM)
		}
	}
}
