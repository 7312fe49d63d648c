package channel

import (
	"fmt"
	"slices"
	"strings"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onchain"
)

// recentLoss keeps the alarm up for a while after a loss, and a closed channel where monitoring sees it.
type recentLoss struct {
	Until int32 `cbor:"1,keyasint"`
	// Amount leaves out the shortfalls of a close, which a reorg can take back.
	Amount ln.Msat `cbor:"2,keyasint"`
}

func (c *Channel) lostLately() bool { return c.env.Height < c.Lately.Until }

// prolongAlarm counts from the tip, or a node that catches up would be through with it before anybody could look.
func (c *Channel) prolongAlarm() {
	if !c.lostLately() {
		c.Lately.Amount = 0
	}
	c.Lately.Until = max(c.env.Height, c.env.Tip) + onchain.ForgetDepth
}

// noteLoss takes a negative amount for a loss that is made good.
func (c *Channel) noteLoss(amount ln.Msat) {
	if amount > 0 {
		c.prolongAlarm()
	}
	c.Lately.Amount = max(0, c.Lately.Amount+amount)
}

// withLosses adds what has been lost to an alarm about what may yet be saved.
func (c *Channel) withLosses(alarm string) string {
	var taken, lost, unaccounted string
	if amount := c.resolved().taken(); amount > 0 {
		taken = fmt.Sprintf("the close has given the peer %d sat that were ours to claim", amount.Sat())
	}
	if c.lostLately() && c.Lately.Amount > 0 {
		lost = fmt.Sprintf("%d msat have been lost on this channel; see the export's loss rows", c.Lately.Amount)
	}
	if amount := c.Progress().Unaccounted; amount > 0 && c.lostLately() {
		unaccounted = fmt.Sprintf("the close has %d sat in HTLCs that our stale state lacks and cannot spend; any that we offered, or had passed on and paid, are missing from the wallet", amount)
	}
	if taken == "" && lost == "" && unaccounted == "" {
		return alarm
	}
	return strings.Join(slices.DeleteFunc([]string{alarm, taken, lost, unaccounted}, func(s string) bool { return s == "" }), "; ")
}
