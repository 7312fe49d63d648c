package control

import (
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
)

// begun reports whether a request's key is at work or done.
func (c *control) begun(request any) bool {
	switch r := request.(type) {
	case *op.Open:
		return c.env.Get(openedKey(r.Key)) != nil || c.openUnder(r.Key) != nil
	case *op.Withdraw:
		return c.wallet.Withdrew(r.Key)
	case *op.Settle:
		return c.coordinator.Ordered(r.Key)
	}
	return false
}

// checkRead refuses to spend coins that blocks which cannot be read yet may have spent, as a former self's payments do.
func (c *control) checkRead(request any) *op.Error {
	switch request.(type) {
	case *op.Open, *op.Withdraw:
		if c.wallet.Seeking() && !c.begun(request) {
			return op.Errorf(op.Unavailable, "the wallet is asking the mempool which of its coins are spent")
		}
		blind := c.blocks.ChainUnsynced()
		if blind != "" && (c.FromSeed || chain.Present(c.Chain, c.env.Now())-c.blocks.Height() >= chain.FinalDepth) && !c.begun(request) {
			return op.Errorf(op.Unavailable, "the wallet cannot tell which of its coins are unspent: %s", blind)
		}
	}
	return nil
}

// checkPriced refuses to pay "the market's rate" while no server has lately said what that is.
func (c *control) checkPriced(request any) *op.Error {
	var atMarket bool
	switch r := request.(type) {
	case *op.Open:
		atMarket = r.FeeRate == 0
	case *op.Withdraw:
		atMarket = r.FeeRate == 0
	case *op.BumpTx:
		atMarket = r.FeeRate == 0
	case *op.Settle:
		atMarket = r.FeeRate == 0 && c.Coordinator
	}
	if atMarket && c.blocks.Unpriced() && !c.begun(request) {
		return op.Errorf(op.Unavailable, "the market's fee rate is unknown until a chain server answers; try again then, or give a rate")
	}
	return nil
}
