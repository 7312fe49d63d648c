package api_test

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/network/destination"
)

func TestEachNetworksChainHashInvoicesAndAddresses(t *testing.T) {
	networks := map[*consensus.Network]struct {
		chainHash, currency string
		scripts             map[string]string
	}{
		consensus.Mainnet: {"6fe28c0ab6f1b372c1a6a246ae63f74f931e8365e15a089c68d6190000000000", "bc", map[string]string{
			"BC1QW508D6QEJXTDG4Y5R3ZARVARY0C5XW7KV8F3T4":                     "0014751e76e8199196d454941c45d1b3a323f1433bd6",
			"bc1p0xlxvlhemja6c4dqv22uapctqupfhlxm9h8z3k2e72q4k9hcz7vqzk5jj0": "512079be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798",
			"1BgGZ9tcN4rm9KBzDn7KprQz87SZ26SAMH":                             "76a914751e76e8199196d454941c45d1b3a323f1433bd688ac",
		}},
		consensus.Signet: {"f61eee3b63a380a477a063af32b2bbc97c9ff9f01f2c4225e973988108000000", "tbs", map[string]string{
			"tb1qrp33g0q5c5txsp9arysrx4k6zdkfs4nce4xj0gdcccefvpysxf3q0sl5k7": "00201863143c14c5166804bd19203356da136c985678cd4d27a1b8c6329604903262",
			"mrCDrCybB6J1vRfbwM5hemdJz73FwDBC8r":                             "76a914751e76e8199196d454941c45d1b3a323f1433bd688ac",
		}},
		consensus.Regtest: {"06226e46111a0b59caaf126043eb5bbf28c34f3a5e332a1fc7b2b73cf188910f", "bcrt", map[string]string{
			"bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080": "0014751e76e8199196d454941c45d1b3a323f1433bd6",
		}},
	}
	for network, v := range networks {
		require.Equal(t, v.chainHash, hex.EncodeToString(network.GenesisHash[:]))
		require.Equal(t, v.currency, invoice.Network(network.Params))
		for address, want := range v.scripts {
			for on := range networks {
				// The test networks share their legacy addresses.
				if script, err := destination.AddressScript(address, on.Params); on == network || address[0] == 'm' && on == consensus.Regtest {
					require.NoError(t, err)
					require.Equal(t, want, hex.EncodeToString(script))
				} else {
					require.ErrorContains(t, err, "is not a "+on.Name+" address")
				}
			}
		}
	}
}
