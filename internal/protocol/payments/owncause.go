package payments

import (
	"errors"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/payer"
)

var errNoFunds = op.Errorf(op.InsufficientFunds, "this node has no open channel to pay from")

var errMayReturn = op.Errorf(op.Busy, "the payment needs money that an earlier payment or a splice still holds")

// blameOwnChannels names the real cause when that is the state of a phone's channels, and no route or peer is at fault.
func (snd *Sender) blameOwnChannels(pay *op.Pay, failure *op.Error) *op.Error {
	if snd.shard.Hub {
		return failure
	}
	switch outlets := snd.outlets(pay); {
	case failure.Code == op.InsufficientFunds && snd.mayYetAfford(pay, outlets):
		return errMayReturn
	case pay.Channel != 0:
	case slices.ContainsFunc(outlets, func(o op.Outlet) bool { return !o.Opening() }):
	case len(outlets) == 0 && errors.Is(failure, payer.ErrNoWay):
		return errNoFunds
	case len(outlets) > 0 && failure.Code == op.PeerOffline:
		return op.Errorf(op.Unavailable, "channel %v is still opening", outlets[0].Channel)
	}
	return failure
}

// mayYetAfford reports whether a payment would fit if the money that only awaits our peers' word came to us.
func (snd *Sender) mayYetAfford(pay *op.Pay, outlets []op.Outlet) bool {
	var most, due ln.Msat
	for _, o := range outlets {
		if owed := snd.channels.MayRegain(o.Channel); pay.MultiPart {
			most, due = most+o.Soon+owed, due+owed
		} else if owed > 0 {
			most, due = max(most, o.Soon+owed), owed
		}
	}
	return due > 0 && most >= pay.Amount
}

// errHubAway returns a retryable failure if a hub that is offline could carry a payment, or all our channels can send it only with
// that hub's. It outranks whatever the other hubs say for good.
func errHubAway(pay *op.Pay, toHubs, all []op.Outlet) *op.Error {
	var online, away ln.Msat
	for _, o := range all {
		if o.Away() {
			away += o.Soon
		} else {
			online += o.Soon
		}
	}
	i := slices.IndexFunc(toHubs, func(o op.Outlet) bool {
		return o.Away() && o.Soon > 0 && (pay.MultiPart || o.Soon > pay.Amount)
	})
	if needed := online <= pay.Amount && online+away > pay.Amount; i < 0 || pay.Keysend != nil || !needed && away <= pay.Amount {
		return nil
	}
	return op.Errorf(op.PeerOffline, "the payment may need channel %v, which is not online", toHubs[i].Channel)
}
