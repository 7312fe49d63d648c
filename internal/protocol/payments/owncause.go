package payments

import (
	"errors"
	"slices"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/payer"
)

var errNoFunds = op.Errorf(op.InsufficientFunds, "this node has no open channel to pay from")

// blameOwnChannels names the real cause when a phone has no open channel, since no route and no peer is then at fault.
func (snd *Sender) blameOwnChannels(pay *op.Pay, failure *op.Error) *op.Error {
	if snd.shard.Hub || pay.Channel != 0 {
		return failure
	}
	switch outlets := snd.outlets(pay); {
	case slices.ContainsFunc(outlets, func(o op.Outlet) bool { return !o.Opening() }):
	case len(outlets) == 0 && errors.Is(failure, payer.ErrNoWay):
		return errNoFunds
	case len(outlets) > 0 && failure.Code == op.PeerOffline:
		return op.Errorf(op.Unavailable, "channel %v is still opening", outlets[0].Channel)
	}
	return failure
}
