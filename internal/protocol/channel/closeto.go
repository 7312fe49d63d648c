package channel

import (
	"bytes"

	"github.com/btcsuite/btcd/txscript/v2"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
)

// CloseTo is Close, with our balance paid to a segwit script if one is given. BOLT 2 fixes the script at the first shutdown, so it
// is taken only before the close begins.
func (c *Channel) CloseTo(script []byte) *op.Error {
	switch refusal := c.env.Allowed.Check(script); {
	case refusal != nil:
		return refusal
	case script == nil || bytes.Equal(script, c.Closing.Payout) && !c.Closing.Forced:
	case !c.offChain() || c.Closing.Wanted || c.Closing.Sealed():
		return &op.Error{Code: op.Conflict, Field: "address", Message: "the channel is already closing, and its money cannot be sent elsewhere"}
	case script[0] != txscript.OP_0 && !c.Online():
		return op.Errorf(op.PeerOffline, "channel %v is not online, so it is not known whether its peer takes this kind of address", c.Alias)
	case script[0] != txscript.OP_0 && !c.session.conn.Init.Has(lnwire.AnySegwit):
		return op.BadField("address", "must be of segwit version 0 for this peer")
	default:
		c.Closing.Payout = script
	}
	c.Close()
	return nil
}
