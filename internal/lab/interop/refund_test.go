package interop

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt/bolt3"
)

func TestBtcdMinesADelayedRefundOnlyAfterItsDelayAndItsClaimAndPenaltyAtOnce(t *testing.T) {
	t.Parallel()
	const delay = bareDelay + bolt3.ClaimWindow
	inEachScheme(t, "all", func(t *testing.T, scheme bolt3.Scheme) {
		delayed := bolt3.HTLC{Offered: true, Windowed: true, RefundDelay: delay}
		c := mineBare(t, scheme, -10, delayed, delayed, delayed)
		mined := c.Height()
		c.mines(map[string]*wire.MsgTx{
			"the claim":   c.direct(0, c.otherKey, barePreimage[:], 1),
			"the penalty": c.spend(c.tx, c.outputs[1].Output, c.revocation, c.keys.HTLCPenalty(c.secret, c.htlcs[1])),
		})
		refund := map[string]*wire.MsgTx{"the refund": c.direct(2, c.ownerKey, nil, delay)}
		c.Mine(int(mined + delay - 2 - c.Height()))
		c.refuses(refund, "sequence locks")
		c.Mine(1)
		c.refuses(map[string]*wire.MsgTx{
			"a shorter sequence":          c.direct(2, c.ownerKey, nil, delay-1),
			"a disabled sequence":         c.direct(2, c.ownerKey, nil, delay|wire.SequenceLockTimeDisabled),
			"a refund by the payee":       c.direct(2, c.otherKey, nil, delay),
			"a claim by the payer itself": c.direct(2, c.ownerKey, barePreimage[:], 1),
		}, "failed to validate input")
		c.mines(refund)
	})
}
