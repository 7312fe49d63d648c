package peers

import (
	"sync"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/lab/record"
	link "harborlane.example/spliced/internal/network/peer"
)

// fulfilments works out from a routing peer's messages alone what each of its channels has carried. The schedule
// cannot tell, because the nodes choose among parallel channels and may split a payment.
type fulfilments struct {
	mu sync.Mutex
	// offered has the amounts of the HTLCs that have not been fulfilled.
	offered map[offer]ln.Msat
	totals  map[ln.ChannelID]record.Fulfilled
}

type offer struct {
	by      side
	channel ln.ChannelID
	id      uint64
}

func (f *fulfilments) of(channel ln.ChannelID) record.Fulfilled {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.totals[channel]
}

func (f *fulfilments) passed(from side, data []byte) {
	if kind, _ := lnwire.TypeOf(data); kind != lnwire.TypeUpdateAddHTLC && kind != lnwire.TypeUpdateFulfillHTLC {
		return
	}
	message, _ := lnwire.Decode(data) // One that cannot be read moves no money.
	f.mu.Lock()
	defer f.mu.Unlock()
	switch m := message.(type) {
	case *lnwire.UpdateAddHTLC:
		f.offered[offer{from, m.Channel(), m.HTLC}] = m.Amount
	case *lnwire.UpdateFulfillHTLC:
		f.fulfil(offer{from.other(), m.Channel(), m.HTLC})
	}
}

// fulfil counts an HTLC once, however often its preimage is retransmitted.
func (f *fulfilments) fulfil(o offer) {
	amount, open := f.offered[o]
	if !open {
		return
	}
	delete(f.offered, o)
	sum := f.totals[o.channel]
	if o.by == fromPeer {
		sum.Out, sum.Forwards, sum.Fees = sum.Out+amount, sum.Forwards+1, sum.Fees+record.RoutingPolicy.Fee(amount)
	} else {
		sum.In += amount
	}
	f.totals[o.channel] = sum
}

// counted is a routing peer's connection, to the hub or to a remote node.
type counted struct {
	link.Stream
	fulfilments *fulfilments
}

func (c counted) Read() ([]byte, error) {
	data, err := c.Stream.Read()
	if err == nil {
		c.fulfilments.passed(fromPeer.other(), data)
	}
	return data, err
}

func (c counted) Write(messages [][]byte) error {
	for _, data := range messages {
		c.fulfilments.passed(fromPeer, data)
	}
	return c.Stream.Write(messages)
}
