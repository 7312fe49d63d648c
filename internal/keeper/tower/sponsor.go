package tower

import (
	"fmt"

	"harborlane.example/spliced/internal/base/ln"
)

const (
	// leastGift is worth the input that spends it, also in a dear market.
	leastGift ln.Sat = 10_000
	// giftGap is the blocks that a gift has to be mined, before a phone that still lacks a coin gets another.
	giftGap = 12
)

// Sponsorship asks the operator to pay a closing phone the coin that it lacks. The token's budget has been charged.
// It is raised again while the phone asks, with the same Key.
type Sponsorship struct {
	// Key is an idempotency key for the payment.
	Key    string
	Token  string
	Payout []byte
	Amount ln.Sat
}

type gift struct {
	Serial uint32 `cbor:"1,keyasint"`
	Amount ln.Sat `cbor:"2,keyasint"`
	At     int32  `cbor:"3,keyasint"`
}

// sponsor gives twice the shortfall, since fees may rise before the phone runs again. The tower cannot check the need,
// so the budget is all that bounds it. With that spent, the last gift is raised again, since the operator may have missed it.
func (t *Tower) sponsor(c *channel, shortfall ln.Sat) {
	if shortfall <= 0 {
		return
	}
	var use tokenUse
	t.load(tokenKey(c.Token), &use)
	if left := use.Budget - use.Given; left >= leastGift && (c.Gift.Serial == 0 || t.height() >= c.Gift.At+giftGap) {
		c.Gift = gift{Serial: c.Gift.Serial + 1, Amount: min(left, max(leastGift, 2*min(shortfall, left))), At: t.height()}
		use.Given += c.Gift.Amount
		t.Rows.Put(tokenKey(c.Token), encode(&use))
	}
	if c.Gift.Serial == 0 {
		return
	}
	key := fmt.Sprintf("sponsor-%x-%d", c.id[1:13], c.Gift.Serial)
	t.Raise(&Sponsorship{Key: key, Token: c.Token, Payout: c.Payout, Amount: c.Gift.Amount})
}
