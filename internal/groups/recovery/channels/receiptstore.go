package channels

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/crypto/hashes"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/onchain"
	"harborlane.example/spliced/internal/protocol/recovery/losthtlcs"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// Every shard keeps the payouts of a lost state in memory, so their list is short. What payees tell beyond that waits
// on the disk of their own shard. That asks all shards at each block what they seek, and passes on only the payouts that fit.

// A search does receiptSearchWork comparisons in each receiptSearchGap, and rests before it begins again.
const (
	receiptSearchWork = 2048
	receiptSearchGap  = 10 * time.Millisecond
	receiptSearchRest = time.Second
	// soughtPage bounds the entries of each kind in one letter.
	soughtPage = 1024
)

// storedReceipt is a payee's word that it was paid.
type storedReceipt struct {
	Payout losthtlcs.Payout `cbor:"1,keyasint"`
	// Passed says that the switch has it. The row stays, because the payee repeats it on each connection.
	Passed bool `cbor:"2,keyasint,omitzero"`
}

// soughtQuery asks some slots what they seek, for one of the sender's.
type soughtQuery struct {
	Slots slot.Set  `cbor:"1,keyasint"`
	From  slot.Slot `cbor:"2,keyasint,omitzero"`
}

func (q *soughtQuery) Addressees(*slot.Directory) slot.Set { return q.Slots }

func (q *soughtQuery) For(slots slot.Set, _ *slot.Directory) slot.Divisible {
	return &soughtQuery{q.Slots.Intersect(slots), q.From}
}

// soughtAnswer is one page of its answer.
type soughtAnswer struct {
	To     slot.Slot      `cbor:"1,keyasint,omitzero"`
	Sought onchain.Sought `cbor:"2,keyasint"`
}

func (a *soughtAnswer) Addressee(*slot.Directory) (slot.Slot, bool) { return a.To, true }

func init() { codec.Register(codec.Messages{820: &soughtQuery{}, 821: &soughtAnswer{}}) }

// receiptStore is the service that does so. It stores nothing but the rows: a new leader asks and searches again.
type receiptStore struct {
	*Host
	doubted *DoubtedParts

	hashes  map[[20]byte]bool
	scripts map[string]bool
	// outputs are in the order of their amounts.
	outputs []onchain.SoughtOutput
	// from is the key at which a search goes on, or nil. again says that another must follow it.
	from  []byte
	again bool
	due   time.Time
	// bare says that the receipt store is known to be empty, which spares each block a search of the store. A hub never
	// knows that, since a move of slots can bring it rows.
	bare bool
}

func (s *receiptStore) start(r *service.Registry) {
	service.OnEvent(r, s.answer)
	service.OnEvent(r, s.hear)
	r.OnStep(service.Prepare, s.tick)
	r.OnStep(service.Review, s.wake)
	r.OnBlock(s.ask)
}

// paidOut passes a channel's payout to the switch, or keeps it if the list is full.
func (s *receiptStore) paidOut(e *Channel, ev *events.PaidOut) {
	p := s.payout(e, &ev.LostPayout)
	switch {
	case !ev.Told() || !s.Switch.Recovery.ListIsFull():
		s.Switch.Recovery.PaidOut(p, ev.For)
	case ev.For != nil: // a relay of the backup's has that hash
		s.Switch.Recovery.PaidOut(p, ev.For)
	default:
		s.keep(e.Alias, ev.ID, p)
	}
}

func (s *receiptStore) payout(e *Channel, paid *onchain.LostPayout) losthtlcs.Payout {
	p := s.Switch.Recovery.NewPayout(e.Peer, paid.Preimage, paid.Amount.Msat(), mayBeUnpaid(e))
	p.From = paid.From
	if paid.Receipt && e.Recovers() {
		p.Nonce = receiptNonce(e.ID, paid.ID)
	}
	return p
}

func (s *receiptStore) keep(alias ln.ShortID, id uint64, p losthtlcs.Payout) {
	s.put(alias, id, &storedReceipt{Payout: p})
}

// put reports whether the row is new.
func (s *receiptStore) put(alias ln.ShortID, id uint64, row *storedReceipt) bool {
	key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(keyspace.ShelvedPayouts), uint64(alias)), id)
	if s.Env.Get(key) != nil {
		return false
	}
	s.Env.Put(key, codec.Marshal(row))
	s.again, s.bare = true, false
	return true
}

func (s *receiptStore) ask(b *chain.Block) (changed bool) {
	if s.bare {
		return false
	}
	var first *storedReceipt
	s.Env.Scan([]byte(keyspace.ShelvedPayouts), nil, func(_, value []byte) bool {
		first = codec.Stored[storedReceipt](value)
		return false
	})
	switch {
	case first == nil:
		s.hashes, s.scripts, s.outputs, s.bare = nil, nil, nil, !s.Coordinator
	case b.Height >= s.Shared.Tip:
		s.again = s.again || s.expired(first)
		q := &soughtQuery{Slots: slot.All(), From: s.Slots.Mine()[0].First}
		for _, shard := range s.Slots.Owners() {
			s.Post(shard, q.For(s.Slots.Slots(shard), s.Slots))
		}
	}
	return false
}

func (s *receiptStore) expired(row *storedReceipt) bool {
	return s.Shared.Height > row.Payout.Height+switchkit.MaxExpiry
}

func (s *receiptStore) answer(q *soughtQuery) {
	var all onchain.Sought
	for _, e := range s.Active() {
		channel.Seek(e.Channel, &all)
	}
	for _, p := range s.doubted.parts {
		all.AddHash(p.Offer.Hash)
	}
	for _, hash := range s.Switch.Recovery.WatchedHashes() {
		all.AddHash(hash)
	}
	to := s.Slots.Owner(q.From)
	for page := range slices.Chunk(all.Hashes, soughtPage) {
		s.Post(to, &soughtAnswer{q.From, onchain.Sought{Hashes: page}})
	}
	for page := range slices.Chunk(all.Outputs, soughtPage) {
		s.Post(to, &soughtAnswer{q.From, onchain.Sought{Outputs: page}})
	}
}

func (s *receiptStore) hear(a *soughtAnswer) {
	if s.hashes == nil {
		s.hashes, s.scripts = map[[20]byte]bool{}, map[string]bool{}
	}
	before := len(s.hashes) + len(s.outputs)
	for _, hash := range a.Sought.Hashes {
		s.hashes[hash] = true
	}
	for _, o := range a.Sought.Outputs {
		if id := string(o.Script) + string(o.Keys.Revocation[:]); !s.scripts[id] { // a false point may be corrected
			s.scripts[id], s.outputs = true, append(s.outputs, o)
		}
	}
	if len(s.hashes)+len(s.outputs) > before {
		slices.SortFunc(s.outputs, func(a, b onchain.SoughtOutput) int { return cmp.Compare(a.Amount, b.Amount) })
		s.again = true
	}
}

func (s *receiptStore) wake() (due time.Time) {
	if s.from == nil && !s.again {
		return due
	}
	if s.due.Before(s.Shared.Now) {
		return s.Shared.Now
	}
	return s.due
}

// tick searches one stretch of the receipt store.
func (s *receiptStore) tick() (due time.Time) {
	now := s.Shared.Now
	if s.from == nil && !s.again || now.Before(s.due) && s.due.Sub(now) <= receiptSearchRest {
		return due
	}
	from := s.from
	s.again, s.from = s.again && from != nil, nil
	var keys [][]byte
	var rows []*storedReceipt
	work := 0
	s.Env.Scan([]byte(keyspace.ShelvedPayouts), from, func(key, value []byte) bool {
		if work++; work > receiptSearchWork {
			s.from = bytes.Clone(key)
			return false
		}
		if row := codec.Stored[storedReceipt](value); s.expired(row) || !row.Passed && s.isSought(&row.Payout, &work) {
			keys, rows = append(keys, bytes.Clone(key)), append(rows, row)
		}
		return true
	})
	for i, row := range rows {
		s.take(keys[i], row)
	}
	if s.due = now.Add(receiptSearchGap); s.from == nil {
		s.due = now.Add(receiptSearchRest)
	}
	return due
}

func (s *receiptStore) take(key []byte, row *storedReceipt) {
	if s.expired(row) {
		s.Env.Delete(key)
		return
	}
	row.Passed = true
	s.Env.Put(key, codec.Marshal(row))
	if !s.Switch.Recovery.HasEnoughPayouts(row.Payout.Preimage.Hash()) {
		s.Switch.Recovery.PaidOut(row.Payout, nil)
	}
}

// isSought adds the scripts that it has tried to work.
func (s *receiptStore) isSought(p *losthtlcs.Payout, work *int) bool {
	hash := p.Preimage.Hash()
	if s.hashes[hashes.RIPEMD160(hash)] {
		return true
	}
	least, most := s.Switch.Recovery.PayerRange(p)
	i, _ := slices.BinarySearchFunc(s.outputs, least.Sat(), func(o onchain.SoughtOutput, amount ln.Sat) int { return cmp.Compare(o.Amount, amount) })
	for ; i < len(s.outputs) && s.outputs[i].Amount <= most.Sat(); i++ {
		if !p.From.MayBeOn(s.outputs[i].Channel) {
			if i%256 == 255 { // that many cost as much as a script
				*work++
			}
		} else if *work++; s.outputs[i].Has(hash) {
			return true
		}
	}
	return false
}

// mayBeUnpaid reports whether, for all that an old disk shows, a channel's opening fee was still to come.
// The settings cannot rule that out, since a restored hub may have other ones than it had.
func mayBeUnpaid(e *Channel) bool {
	z := e.Opening.ZeroConf
	return e.Recovers() || z != nil && (z.Owed > 0 || z.Paid == 0)
}
