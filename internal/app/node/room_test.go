package node

import (
	"context"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/timeline"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/lnurl"
)

// twoChannels is a wallet whose channels can each receive 3,000 msat, and whose hub asks 20 for room.
func twoChannels(feeLimit ln.Msat) *Node {
	hub, made := other.NodeID(), new(op.Invoice)
	channel := func(alias ln.ShortID) op.Channel {
		return op.Channel{Alias: alias, Peer: hub, Status: op.ChannelOpen, Online: true, Receivable: 3000, Hint: ln.Hop{Node: hub, Channel: alias}}
	}
	n, g := scripted(1, 1, func(_ group.Index, request any) any {
		switch r := request.(type) {
		case *op.AddInvoice:
			made = &op.Invoice{Hash: r.Hash, Status: op.InvoiceOpen, Amount: r.Amount, Text: r.Text, OpeningFee: r.OpeningFee, Fallback: r.Fallback}
			return made
		case *op.GetInvoice:
			return made
		case *op.PlaceStandingOrder, *op.OrderChannel:
			return &op.ChannelOrder{Peer: hub, Fee: 20, Hint: ln.Hop{Node: hub, Channel: 9}}
		}
		return &op.Channels{Channels: []op.Channel{channel(1), channel(2)}}
	})
	n.cfg.Onions, g.receiving = ShortOnions, op.Receiving{Hub: hub, FeeLimit: feeLimit}
	return n
}

func TestAnInvoiceForTwoChannelsNamesThemOnlyIfItCanHaveNoStandingOrder(t *testing.T) {
	for _, c := range []struct {
		amount      ln.Msat
		takesOrders bool
		want        []ln.ShortID
	}{
		{3000, true, []ln.ShortID{9}},
		{3001, true, []ln.ShortID{9}},
		{6000, true, []ln.ShortID{9}},
		{6001, true, []ln.ShortID{9}},
		{3001, false, []ln.ShortID{1, 2}},
		{6000, false, []ln.ShortID{1, 2}},
	} {
		n := twoChannels(20)
		n.host.(*groups).check = func(_ group.Index, request any) any {
			if _, placing := request.(*op.PlaceStandingOrder); placing && !c.takesOrders {
				return op.Errorf(op.Unsupported, "it sells nothing")
			}
			return nil
		}
		made, err := n.CreateInvoice(t.Context(), &NewInvoice{Amount: c.amount})
		require.NoError(t, err)
		written, err := invoice.Decode(made.Text)
		require.NoError(t, err)
		var named []ln.ShortID
		for _, hint := range written.Hints {
			named = append(named, hint[0].Channel)
		}
		require.Equal(t, c.want, named, c)
		require.Equal(t, c.takesOrders, made.Fallback, c)
	}
}

type voucher struct {
	lnurlClient
	used bool
}

func (v *voucher) Withdraw(context.Context, *url.URL, string, ln.Msat) error {
	v.used = true
	return nil
}

func TestAVoucherIsNotUsedOnAnInvoiceThatCannotBePaid(t *testing.T) {
	for name, c := range map[string]struct {
		amount, feeLimit ln.Msat
		used             bool
	}{
		"it fits":               {6000, 0, true},
		"it buys no room":       {6001, 0, false},
		"the room is too dear":  {6001, 19, false},
		"the room is purchased": {6001, 20, true},
	} {
		n, code := twoChannels(c.feeLimit), new(voucher)
		n.lnurl = code
		made, err := n.CreateInvoice(t.Context(), &NewInvoice{Amount: c.amount})
		require.NoError(t, err, name)
		_, err = n.Redeem(t.Context(), &Redeem{Hash: made.Hash})
		require.Equal(t, []bool{c.used, c.used}, []bool{code.used, err == nil}, "%s: %v", name, err)
	}
}

type locker struct {
	lnurlClient
	invoice string
}

func (l locker) Invoice(context.Context, *url.URL, ln.Msat, string) (*lnurl.Bill, error) {
	return &lnurl.Bill{Invoice: l.invoice, Action: &lnurl.Action{Message: "code 4711"}}, nil
}

func TestTheHistoryHasWhatAPaymentHasBought(t *testing.T) {
	onHandset(t, func(h *handset) {
		h.node.lnurl = locker{invoice: h.hubInvoice(50_000, "locker")}
		require.NoError(h.t, paid(paymentOf(h.node.PayAddress(h.t.Context(), toShop()))))
		h.phone.Crash()
		h.Heal()
		require.Equal(h.t, "code 4711", h.finish(0, timeline.Payment).Action.Message)
	})
}
