package losthtlcs

import (
	"encoding/binary"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/protocol/onchain"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// collection goes to every shard, since any may have the payee of its forward. Each stores it. One with no Amount is only awaited.
type collection struct {
	onchain.Collection `cbor:"1,keyasint"`
	Channel            ln.ShortID `cbor:"2,keyasint"`
	Height             int32      `cbor:"3,keyasint"`
}

func (*collection) toRecovery()   {}
func (*collection) ToEveryOwner() {}

func init() { codec.Register(codec.Messages{3390: &collection{}}) }

func (c *collection) key() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(keyspace.Collections), uint64(c.Channel)), c.ID)
}

func (c *collection) merge(other *collection) error {
	c.Amount = max(c.Amount, other.Amount)
	return nil
}

// ShareCollection takes an incoming HTLC that has been paid for good, once.
func (rec *Recovery) ShareCollection(channel ln.ShortID, c onchain.Collection) {
	rec.shard.TellAll(&collection{c, channel, rec.shard.Height()})
}

// AwaitCollection comes before the resolution of that HTLC.
func (rec *Recovery) AwaitCollection(in htlc.PaymentID) {
	rec.ShareCollection(in.Channel, onchain.Collection{ID: in.HTLC})
}

func (c *collection) htlc() switchkit.IncomingID {
	return switchkit.IncomingID{Channel: c.Channel, ID: c.ID}
}

func (rec *Recovery) keepCollection(c *collection) {
	if rec.collections[c.htlc()] == 0 {
		rec.collections[c.htlc()] = c.Amount
		rec.env.Put(c.key(), codec.Marshal(c))
	}
}

// Awaits implements onchain.Collections.
func (rec *Recovery) Awaits(channel ln.ShortID, id uint64, hash ln.Hash) bool {
	in := switchkit.IncomingID{Channel: channel, ID: id}
	_, awaited := rec.collections[in]
	return awaited || slices.ContainsFunc(rec.lost.byHash[hash], func(f *lostForward) bool { return f.Payer == in })
}

// CollectedForward implements onchain.Collections.
func (rec *Recovery) CollectedForward(origin []byte, hash ln.Hash) bool {
	// The lost state may have replaced a relay's part by another, which would have a payout.
	replaced := !htlc.IsPlainForward(origin) && rec.HasPayout(hash)
	return !replaced && rec.CollectedPayer(origin)
}

// CollectedPayer implements onchain.Collections.
func (rec *Recovery) CollectedPayer(origin []byte) bool {
	in := htlc.Upstream(origin)
	return rec.collections[switchkit.IncomingID{Channel: in.Channel, ID: in.HTLC}] > 0
}

// Collected implements onchain.Collections.
func (rec *Recovery) Collected(short [20]byte) (ln.Hash, bool) {
	hash := rec.lost.byShortHash[short]
	return hash, slices.ContainsFunc(rec.lost.byHash[hash], func(f *lostForward) bool { return rec.collections[f.Payer] > 0 })
}

// CollectedPayouts implements onchain.Collections.
func (rec *Recovery) CollectedPayouts(hash ln.Hash) bool {
	var payers []switchkit.IncomingID
	var left ln.Sat
	for _, f := range rec.lost.byHash[hash] {
		amount := rec.collections[f.Payer]
		if amount == 0 || slices.Contains(payers, f.Payer) {
			return false
		}
		payers, left = append(payers, f.Payer), left+amount-f.Amount.Sat()
	}
	return len(payers) > 0 && left >= 0
}

func (rec *Recovery) loadCollections() {
	rec.collections = map[switchkit.IncomingID]ln.Sat{}
	for _, c := range group.All[collection](rec.env, []byte(keyspace.Collections)) {
		if c.Height+timeoutMemory > rec.shard.Height() {
			rec.collections[c.htlc()] = c.Amount
		} else {
			rec.env.Delete(c.key())
		}
	}
}
