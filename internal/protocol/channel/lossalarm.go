package channel

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// recentLoss keeps the alarm up for a while after a loss, and a closed channel where monitoring sees it.
type recentLoss struct {
	Until int32 `cbor:"1,keyasint"`
	// Amount leaves out the shortfalls of a close, which a reorg can take back.
	Amount ln.Msat `cbor:"2,keyasint"`
}

func (l *recentLoss) showing(node *base.Node) bool { return node.Height < l.Until }

// prolong counts from the tip, or a node that catches up would be through with it before anybody could look.
func (l *recentLoss) prolong(node *base.Node) {
	if !l.showing(node) {
		l.Amount = 0
	}
	l.Until = max(node.Height, node.Tip) + onchain.ForgetDepth
}

// add takes a negative amount for a loss that is made good.
func (l *recentLoss) add(node *base.Node, amount ln.Msat) {
	if amount > 0 {
		l.prolong(node)
	}
	l.Amount = max(0, l.Amount+amount)
}

// withLosses adds what has been lost to an alarm about what may yet be saved.
func (c *Channel) withLosses(alarm string) string {
	var taken, lost, unaccounted, ambiguous, uncollected, kept string
	if amount := c.resolved().taken(); amount > 0 {
		taken = fmt.Sprintf("the close has given the peer %d sat that were ours to claim", amount.Sat())
	}
	if c.Lately.showing(&c.env.Node) && c.Lately.Amount > 0 {
		lost = fmt.Sprintf("%d msat have been lost on this channel; see the export's loss rows", c.Lately.Amount)
	}
	if amount := c.Progress().Unaccounted; amount > 0 && c.Lately.showing(&c.env.Node) {
		unaccounted = fmt.Sprintf("the close has at least %d sat in HTLCs that our stale state cannot spend; any that we offered, or had passed on and paid, are missing from the wallet; see the export's possible_loss rows", amount)
	}
	if amount := c.Progress().Ambiguous; amount > 0 && c.Lately.showing(&c.env.Node) {
		ambiguous = fmt.Sprintf("the close has an output of %d sat that may be an HTLC of ours or the peer's balance, and is a possible_loss until the peer connects or spends it", amount)
	}
	if amount := c.Progress().Uncollected; amount > 0 && c.Lately.showing(&c.env.Node) {
		uncollected = fmt.Sprintf("the peer has claimed %d sat of HTLCs whose payers have not been found; see the export's possible_loss rows", amount)
	}
	if hash := c.Progress().MayHaveKept; hash != (ln.Hash{}) {
		kept = fmt.Sprintf("a timeout has taken back an HTLC of payment %v, for which a payer has paid; the peer may be owed it", hash)
	}
	if cmp.Or(taken, lost, unaccounted, ambiguous, uncollected, kept) == "" {
		return alarm
	}
	return strings.Join(slices.DeleteFunc([]string{alarm, taken, lost, unaccounted, ambiguous, uncollected, kept}, func(s string) bool { return s == "" }), "; ")
}
