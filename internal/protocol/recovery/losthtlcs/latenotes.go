package losthtlcs

import (
	"encoding/binary"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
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

func (l *LatePush) key() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(keyspace.LatePushes), uint64(l.HTLC.Channel)), l.HTLC.ID)
}

// bookLatePush books the debt as a loss once the payer has had its refund, and keeps it while that may yet be signed.
// If the channel is stale or is forced shut first, the hub may collect there, and the close has the rows.
func (rec *Recovery) bookLatePush(l *LatePush) {
	switch removed, open := rec.channels.Removed(l.HTLC.Channel, l.HTLC.ID); {
	case removed:
		rec.shard.Feed.Post(ledger.Owed(rec.shard.Date(), l.HTLC.Channel, l.Hash, l.Amount))
		rec.shard.Feed.Post(ledger.Lost(rec.shard.Date(), l.HTLC.Channel, l.Hash, l.Amount))
	case open:
		if rec.env.Get(l.key()) == nil {
			rec.env.Put(l.key(), codec.Marshal(l))
		}
		rec.noLatePushes = false
		return
	}
	if rec.env.Get(l.key()) != nil {
		rec.env.Delete(l.key())
	}
}

// reviewLatePushes follows each block.
func (rec *Recovery) reviewLatePushes() {
	if rec.noLatePushes {
		return
	}
	rec.noLatePushes = true
	for _, l := range group.All[LatePush](rec.env, []byte(keyspace.LatePushes)) {
		rec.bookLatePush(l)
	}
}
