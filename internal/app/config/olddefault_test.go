package config

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheDeltaThatAnOldInitWroteFollowsTheDefault(t *testing.T) {
	const (
		head    = "network = \"regtest\"\nrole = \"hub\"\n[forwarding]\n"
		comment = "# The blocks that the node keeps for itself to claim a forwarded payment on chain.\n"
		written = comment + "expiry_delta_blocks = 80\n"
	)
	for text, want := range map[string][2]uint16{
		written: {144, 80},
		strings.ReplaceAll(written, "\n", "\r\n"): {144, 80},
		"expiry_delta_blocks = 80\n":              {80, 0},
		comment + "expiry_delta_blocks = 800\n":   {800, 0},
		comment + "# On a channel that has the claim window, it asks for 144 more.\nexpiry_delta_blocks = 80\n": {80, 0},
	} {
		c, err := Parse([]byte(head + text))
		require.NoError(t, err)
		require.Equal(t, want, [2]uint16{c.Policy().ExpiryDelta, c.FormerDelta()}, text)
	}
}

func TestAMachineThatWasAddedLaterHasTheFoundersDelta(t *testing.T) {
	const head = "network = \"regtest\"\nrole = \"hub\"\n[forwarding]\n# The blocks that the node keeps for itself to claim a forwarded payment on chain.\n"
	founder, err := Parse([]byte(head + "expiry_delta_blocks = 80\n"))
	require.NoError(t, err)
	added, err := Parse([]byte(head + "# It asks for 144 more on a channel that has the claim window.\nexpiry_delta_blocks = 80\n"))
	require.NoError(t, err)
	require.Equal(t, founder.Policy(), added.Policy())
}
