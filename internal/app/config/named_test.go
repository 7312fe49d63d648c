package config

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/network/named"
)

func TestNamedPeersAreReadAndChecked(t *testing.T) {
	a, b := keys.NewRing(keys.Seed{1}).NodeID(), keys.NewRing(keys.Seed{2}).NodeID()
	parse := func(role Role, rest string) (*Config, error) {
		return Parse(fmt.Appendf(nil, "network = 'regtest'\nrole = '%s'\n[[named_peer]]\nid = '%v'\n%s", role, a, rest))
	}
	c, err := parse(Hub, fmt.Sprintf("routing = true\naddresses = [' a.example:9735']\n[[named_peer]]\nid = '%v'\nrisk_sat = 500000", b))
	require.NoError(t, err)
	require.Equal(t, named.Peers{a: {Addrs: []string{"a.example:9735"}, Risk: 2_000_000, Routing: true, RebalanceFee: 20_000}, b: {Risk: 500_000, RebalanceFee: 20_000}}, c.Named())

	for rest, want := range map[string]string{
		"balance_sat = 5":                           "only for a routing peer",
		"risk_sat = 5":                              "named_peer[0].risk_sat: is 5",
		"addresses = ['0.0.0.0:1']":                 "named_peer[0].addresses",
		"[[named_peer]]\nid = '02'":                 "named_peer[1].id: is not a node id",
		fmt.Sprintf("[[named_peer]]\nid = '%v'", a): "named_peer[1].id: is named twice",
	} {
		_, err := parse(Hub, rest)
		require.ErrorContains(t, err, want)
	}
	_, err = parse(Phone, "routing = true")
	require.ErrorContains(t, err, "only for a hub")
}
