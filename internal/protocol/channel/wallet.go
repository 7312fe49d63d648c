package channel

import (
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// Granted takes the wallet's answer.
func (c *Channel) Granted(g *letters.Grant) {
	if g.Back != (chainhash.Hash{}) {
		if r := c.resolver(); r != nil {
			r.monitor.Back(g.Back)
		}
		return
	}
	if g.Claims {
		c.hearWallet(g)
	}
	if g.Claims && g.Ticket != 0 {
		c.Backing.granted(g)
		return
	}
	if g.Claims {
		c.resolver().monitor.Grant(g.Coins, c.env.Height)
		c.resolver().monitor.Contest(g.Contested)
		return
	}
	c.Purse.Take(g)
}

// CoinSpent says that a block has spent a coin of the channel's claims. One that is still to come speaks for itself.
func (c *Channel) CoinSpent(coin wire.OutPoint, height int32) {
	if r := c.resolver(); r != nil && height <= c.env.Height {
		r.monitor.CoinSpent(coin, height)
	}
}

// RecallCoins has a close that is still unmined return the coins of its CPFP child.
func RecallCoins(c *Channel) {
	if r := c.resolver(); r != nil {
		r.monitor.Recall()
	}
}

// LacksAnswer reports whether a close with HTLCs needs a coin that a silent wallet has not given it. TakeCoin may follow.
func LacksAnswer(c *Channel) bool {
	r := c.resolver()
	return r != nil && len(c.commits.HTLCs()) > 0 && r.monitor.Unanswered(c.env.Height)
}

// TakeCoin gives that close one.
func TakeCoin(c *Channel, coin wallet.Coin) { c.resolver().monitor.Take(coin) }

// Change returns what a block has left of a close's coins, as far as a shard can spend that without the wallet.
func Change(c *Channel, b *chain.Block) []wallet.Coin {
	if r := c.resolver(); r != nil {
		return r.monitor.Change(b)
	}
	return nil
}

// CloseFound answers FindClose.
func (c *Channel) CloseFound(id chainhash.Hash) { c.coop.CloseFound(id) }
