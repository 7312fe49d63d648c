package shard

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/channel/events"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/groups/slot"
	"harborlane.example/spliced/internal/hashes"
	"harborlane.example/spliced/internal/htlcswitch"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onchain"
)

// Every shard keeps the payouts of a lost state in memory, so their list is short. What payees tell beyond that waits
// on the disk of their own shard. That asks all shards at each block what they seek, and passes on only the payouts that fit.

// A search does shelfWork comparisons in each shelfGap, and rests before it begins again.
const (
	shelfWork = 2048
	shelfGap  = 10 * time.Millisecond
	shelfRest = time.Second
	// soughtPage bounds the entries of each kind in one letter.
	soughtPage = 1024
)

// shelved is a payee's word that it was paid.
type shelved struct {
	Payout htlcswitch.Payout `cbor:"1,keyasint"`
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

// shelf is the service that does so. It stores nothing but the rows: a new leader asks and searches again.
type shelf struct {
	*host
	htlcSwitch *htlcswitch.Switch
	doubted    *doubtedParts

	hashes  map[[20]byte]bool
	scripts map[string]bool
	// outputs are in the order of their amounts.
	outputs []onchain.SoughtOutput
	// from is the key at which a search goes on, or nil. again says that another must follow it.
	from  []byte
	again bool
	due   time.Time
}

func (s *shelf) start(r *service.Registry) {
	service.OnEvent(r, s.answer)
	service.OnEvent(r, s.hear)
	r.OnStep(service.Prepare, s.tick)
	r.OnStep(service.Review, s.wake)
	r.OnBlock(s.ask)
}

// paidOut passes a channel's payout to the switch, or keeps it if the list is full.
func (s *shelf) paidOut(e *entry, ev *events.PaidOut) {
	p := s.payout(e, &ev.LostPayout)
	switch {
	case !ev.Told() || !s.htlcSwitch.ListIsFull():
		s.htlcSwitch.PaidOut(p, ev.For)
	case format.Active() < 8:
	case ev.For != nil: // a relay of the backup's has that hash
		s.htlcSwitch.PaidOut(p, ev.For)
	default:
		s.keep(e.Alias, ev.ID, p)
	}
}

func (s *shelf) payout(e *entry, paid *onchain.LostPayout) htlcswitch.Payout {
	p := s.htlcSwitch.NewPayout(e.Peer, paid.Preimage, paid.Amount.Msat(), mayBeUnpaid(e))
	p.From = paid.From
	if paid.Receipt && e.Recovers() {
		p.Nonce = receiptNonce(e.ID, paid.ID)
	}
	return p
}

func (s *shelf) keep(alias ln.ShortID, id uint64, p htlcswitch.Payout) {
	s.put(alias, id, &shelved{Payout: p})
}

// put reports whether the row is new.
func (s *shelf) put(alias ln.ShortID, id uint64, row *shelved) bool {
	key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(keyspace.ShelvedPayouts), uint64(alias)), id)
	if s.env.Get(key) != nil {
		return false
	}
	s.env.Put(key, codec.Marshal(row))
	s.again = true
	return true
}

func (s *shelf) ask(b *chain.Block) (changed bool) {
	var first *shelved
	s.env.Scan([]byte(keyspace.ShelvedPayouts), nil, func(_, value []byte) bool {
		first = codec.Stored[shelved](value)
		return false
	})
	switch {
	case first == nil:
		s.hashes, s.scripts, s.outputs = nil, nil, nil
	case b.Height >= s.shared.Tip:
		s.again = s.again || s.expired(first)
		q := &soughtQuery{Slots: slot.All(), From: s.slots.Mine()[0].First}
		for _, shard := range s.slots.Owners() {
			s.post(shard, q.For(s.slots.Slots(shard), s.slots))
		}
	}
	return false
}

func (s *shelf) expired(row *shelved) bool {
	return s.shared.Height > row.Payout.Height+htlcswitch.MaxExpiry
}

func (s *shelf) answer(q *soughtQuery) {
	var all onchain.Sought
	for _, e := range s.table.Active() {
		channel.Seek(e.Channel, &all)
	}
	for _, p := range s.doubted.parts {
		all.AddHash(p.Offer.Hash)
	}
	for _, hash := range s.htlcSwitch.WatchedHashes() {
		all.AddHash(hash)
	}
	to := s.slots.Owner(q.From)
	for page := range slices.Chunk(all.Hashes, soughtPage) {
		s.post(to, &soughtAnswer{q.From, onchain.Sought{Hashes: page}})
	}
	for page := range slices.Chunk(all.Outputs, soughtPage) {
		s.post(to, &soughtAnswer{q.From, onchain.Sought{Outputs: page}})
	}
}

func (s *shelf) hear(a *soughtAnswer) {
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

func (s *shelf) wake() (due time.Time) {
	if s.from == nil && !s.again {
		return due
	}
	if s.due.Before(s.shared.Now) {
		return s.shared.Now
	}
	return s.due
}

// tick searches one stretch of the shelf.
func (s *shelf) tick() (due time.Time) {
	now := s.shared.Now
	if s.from == nil && !s.again || now.Before(s.due) && s.due.Sub(now) <= shelfRest {
		return due
	}
	from := s.from
	s.again, s.from = s.again && from != nil, nil
	var keys [][]byte
	var rows []*shelved
	work := 0
	s.env.Scan([]byte(keyspace.ShelvedPayouts), from, func(key, value []byte) bool {
		if work++; work > shelfWork {
			s.from = bytes.Clone(key)
			return false
		}
		if row := codec.Stored[shelved](value); s.expired(row) || !row.Passed && s.isSought(&row.Payout, &work) {
			keys, rows = append(keys, bytes.Clone(key)), append(rows, row)
		}
		return true
	})
	for i, row := range rows {
		s.take(keys[i], row)
	}
	if s.due = now.Add(shelfGap); s.from == nil {
		s.due = now.Add(shelfRest)
	}
	return due
}

func (s *shelf) take(key []byte, row *shelved) {
	if s.expired(row) {
		s.env.Delete(key)
		return
	}
	row.Passed = true
	s.env.Put(key, codec.Marshal(row))
	if !s.htlcSwitch.HasEnoughPayouts(row.Payout.Preimage.Hash()) {
		s.htlcSwitch.PaidOut(row.Payout, nil)
	}
}

// isSought adds the scripts that it has tried to work.
func (s *shelf) isSought(p *htlcswitch.Payout, work *int) bool {
	hash := p.Preimage.Hash()
	if s.hashes[hashes.RIPEMD160(hash)] {
		return true
	}
	least, most := s.htlcSwitch.PayerRange(p)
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
