package control

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/letters"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/wallet"
)

// openTimeout is how long all the peers of one funding transaction have for both of their answers.
const openTimeout = 30 * time.Second

var (
	openPrefix   = []byte("Oo") // then the id: openRecord, until the transaction is signed
	openedPrefix = []byte("Ok") // then the idempotency key: op.Opened
)

// openRecord is enough for the next leader to abandon an open. The caller then repeats its request.
type openRecord struct {
	ID      uint64
	Request op.Open
}

// open is one funding transaction in the making. It is signed only when we hold a commitment for
// every one of its channels, since an output without one could never be taken back.
type open struct {
	openRecord
	calls    []*group.Call
	deadline time.Time
	aliases  []ln.ShortID
	outputs  []*wire.TxOut
	// waiting counts the answers that the current stage lacks.
	waiting int
	tx      *wire.MsgTx
	coins   []wallet.Coin
	fee     ln.Sat
}

func (r *openRecord) key() []byte {
	return binary.BigEndian.AppendUint64(slices.Clone(openPrefix), r.ID)
}
func (r *openRecord) owner() string { return fmt.Sprintf("opening %x", r.ID) }

func openedKey(key string) []byte { return append(slices.Clone(openedPrefix), key...) }

func (c *control) shardOf(peer ln.NodeID) group.Index {
	return group.Shard(ln.ShardOf(peer[:], c.Shards))
}

func (c *control) open(r *op.Open, call *group.Call) {
	if data := c.env.Get(openedKey(r.Key)); data != nil {
		call.Reply(codec.Stored[op.Opened](data))
		return
	}
	if i := slices.IndexFunc(c.opens, func(o *open) bool { return o.Request.Key == r.Key }); i >= 0 {
		c.opens[i].calls = append(c.opens[i].calls, call)
		return
	}
	n := len(r.Channels)
	o := &open{
		openRecord: openRecord{ID: c.env.Rand().Uint64(), Request: *r}, calls: []*group.Call{call},
		deadline: c.env.Now().Add(openTimeout), aliases: make([]ln.ShortID, n), outputs: make([]*wire.TxOut, n), waiting: n,
	}
	c.opens = append(c.opens, o)
	c.env.Put(o.key(), codec.Marshal(&o.openRecord))
	for i, ch := range r.Channels {
		c.tell(c.shardOf(ch.Peer), &letters.Propose{Ticket: letters.Ticket{Open: o.ID, Index: i}, Channel: ch})
	}
}

func (c *control) opening(m *letters.Opening) {
	i := slices.IndexFunc(c.opens, func(o *open) bool { return o.ID == m.Ticket.Open })
	if i < 0 {
		return
	}
	o := c.opens[i]
	if m.Failure != nil {
		c.failOpen(o, &op.Error{Code: m.Failure.Code, Field: fmt.Sprintf("channels[%d]", m.Ticket.Index), Message: m.Failure.Message})
		return
	}
	if m.Output != nil {
		o.aliases[m.Ticket.Index], o.outputs[m.Ticket.Index] = m.Channel, m.Output
	}
	o.waiting--
	switch {
	case o.waiting > 0:
	case o.tx == nil:
		c.fund(o)
	default:
		c.wallet.SignBuilt(o.tx, o.coins)
		c.wallet.Publish(o.tx)
		opened := &op.Opened{TxID: o.tx.TxHash(), Fee: o.fee, Channels: o.aliases}
		c.env.Put(openedKey(o.Request.Key), codec.Marshal(opened))
		c.endOpen(o, opened)
	}
}

func (c *control) fund(o *open) {
	var err *op.Error
	o.tx, o.coins, o.fee, err = c.wallet.Build(o.owner(), o.outputs, cmp.Or(o.Request.FeeRate, c.Chain.FeeRate()))
	if err != nil {
		c.failOpen(o, err)
		return
	}
	id := o.tx.TxHash()
	o.waiting = len(o.aliases)
	for i, ch := range o.Request.Channels {
		c.tell(c.shardOf(ch.Peer), &letters.Fund{Channel: o.aliases[i], At: wire.OutPoint{Hash: id, Index: uint32(i)}})
	}
}

func (c *control) failOpen(o *open, err *op.Error) {
	for i, ch := range o.Request.Channels {
		c.tell(c.shardOf(ch.Peer), &letters.Abandon{Ticket: letters.Ticket{Open: o.ID, Index: i}, Peer: ch.Peer, Reason: "the funding transaction was abandoned"})
	}
	c.endOpen(o, err)
}

func (c *control) endOpen(o *open, answer any) {
	c.wallet.Release(o.owner())
	c.env.Delete(o.key())
	c.opens = slices.DeleteFunc(c.opens, func(other *open) bool { return other == o })
	for _, call := range o.calls {
		call.Reply(answer)
	}
}

func (c *control) abandonOldOpens() {
	for _, r := range group.All[openRecord](c.env, openPrefix) {
		c.failOpen(&open{openRecord: *r}, nil)
	}
}

func (c *control) tickOpens() (wake time.Time) {
	for _, o := range slices.Clone(c.opens) {
		if c.env.Now().Before(o.deadline) {
			wake = group.Sooner(wake, o.deadline)
		} else {
			c.failOpen(o, op.Errorf(op.Unavailable, "%d of the peers did not answer within %v", o.waiting, openTimeout))
		}
	}
	return wake
}
