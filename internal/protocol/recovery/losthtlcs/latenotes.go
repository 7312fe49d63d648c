package losthtlcs

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// LatePush tells a payer's shard that the hub owes the payee of a forward which it has refused. A lost state had taken that on as a push.
type LatePush struct {
	HTLC   switchkit.IncomingID `cbor:"1,keyasint"`
	Hash   ln.Hash              `cbor:"2,keyasint"`
	Amount ln.Msat              `cbor:"3,keyasint"`
}

func (*LatePush) toRecovery() {}

// Addressee implements slot.Addressed.
func (l *LatePush) Addressee(d *slot.Directory) (slot.Slot, bool) { return d.OfID(l.HTLC.Channel) }

func init() { codec.Register(codec.Messages{826: &LatePush{}}) }

// PayLate takes one on the payee's shard.
func (rec *Recovery) PayLate(l *LatePush) {
	if to, ok := rec.shard.ShardOfAlias(l.HTLC.Channel); ok {
		rec.shard.Deliver(to, l)
	}
}

// bookLatePush books the debt as a loss if the payer has had its refund. If its channel is stale, the lost state may have collected, and its close has the rows.
func (rec *Recovery) bookLatePush(l *LatePush) {
	if rec.channels.Removed(l.HTLC.Channel, l.HTLC.ID) {
		rec.shard.Feed.Post(ledger.Owed(rec.shard.Date(), l.HTLC.Channel, l.Hash, l.Amount))
		rec.shard.Feed.Post(ledger.Lost(rec.shard.Date(), l.HTLC.Channel, l.Hash, l.Amount))
	}
}
