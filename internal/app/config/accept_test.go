package config

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
)

func TestPolicyKeys(t *testing.T) {
	id := keys.NewRing(keys.Seed{1}).NodeID()
	const head = "network = \"regtest\"\nrole = \"hub\"\n"
	c, err := Parse([]byte(head + "[accept]\nopens = false\nopens_from = [\" " + id.String() + "\"]"))
	require.NoError(t, err)
	require.Equal(t, []ln.NodeID{id}, c.Accept.Peers())

	for text, key := range map[string]string{
		"[accept]\nopens = false\nopens_from = [\"02ab\"]":   "accept.opens_from",
		"[accept]\nopens_from = [\"" + id.String() + "\"]":   "accept.opens = false",
		"[accept]\nmin_channel_sat = 9\nmax_channel_sat = 8": "accept.max_channel_sat",
		"[settlement]\nfee_budget_sat = 0":                   "settlement.fee_budget_sat",
		"[settlement]\ndeadline_blocks = -1":                 "settlement.deadline_blocks",
	} {
		_, err := Parse([]byte(head + text))
		require.ErrorContains(t, err, key)
	}
}
