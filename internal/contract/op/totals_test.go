package op

import (
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"
)

// The books drop the fraction only with the row of the close.
func TestAClosingChannelCountsItsFractionOfASatoshiUntilItIsClosed(t *testing.T) {
	for _, c := range []Channel{
		{Status: ChannelClosing},
		{Status: ChannelForceClosing, ClosingTx: chainhash.Hash{1}},
	} {
		var totals Totals
		c.Local, c.Recovering = 100_768, 100
		totals.Count(&c)
		require.Equal(t, c.Local, totals.Closing)
	}
}
