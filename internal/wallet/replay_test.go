package wallet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/lab/simchain"
	"harborlane.example/spliced/internal/op"
)

func TestALongReplayForgetsNoDepositBeforeItsBlock(t *testing.T) {
	r := funded(t, 100_000)
	r.mine(2 * keepDepth)
	r.pay(200_000)
	r.mine(keepDepth)
	r.pay(300_000)
	r.mine(chain.FinalDepth)
	announced := func() int { return len(r.w.coinsWhere(func(c *coin) bool { return c.Announced })) }
	for at := (chain.Cursor{Height: simchain.StartHeight}); at != r.chain.Source().Tip(); {
		var next *chain.Block
		r.chain.Source().Next(at, func(b *chain.Block) { next = b })
		at = next.Cursor
		r.do(func() {
			r.w.Connect(next)
			r.w.prune()
			require.Equal(t, 3, announced(), "at %d", at.Height)
		})
	}
}

func TestTheWalletNamesItsOwnUnconfirmedTransactions(t *testing.T) {
	r := funded(t, 1_000_000)
	sent := r.group.Ask(&op.Withdraw{Key: "k", Script: r.address(), Amount: 900_000}).(*op.Withdrawn)
	require.Contains(t, r.group.Ask(&op.GetWallet{WithAddresses: true}).(*op.Wallet).Sent, sent.TxID)
}
