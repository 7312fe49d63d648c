package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOutsideRegtestALoneHubMustBeAskedForByName(t *testing.T) {
	require.ErrorContains(t, (&plan{hub: true, machines: 1}).checkReplication("mainnet"), "--lone-hub")
	require.ErrorContains(t, (&plan{hub: true, lone: true, machines: 3}).checkReplication("mainnet"), "only for one machine")
	require.NoError(t, (&plan{hub: true, machines: 1}).checkReplication("regtest"))
	for _, p := range []plan{{hub: true, machines: 3}, {hub: true, lone: true, machines: 1}, {machines: 1}} {
		require.NoError(t, p.checkReplication("mainnet"))
	}
}
