package lnwire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnOldExtensionIsRefused(t *testing.T) {
	require.NoError(t, (&Init{Features: Features(nil).Offer(Splice)}).CheckVersion())
	for v := range OldestVersion {
		require.ErrorContains(t, (&Init{Features: Offered(), Version: v}).CheckVersion(), "upgrade")
	}
	for v := OldestVersion; v <= OurVersion+1; v++ {
		require.NoError(t, (&Init{Features: Offered(), Version: v}).CheckVersion())
	}
}
