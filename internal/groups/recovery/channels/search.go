package channels

import (
	"cmp"
	"fmt"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/groupkit/blockcursor"
	"harborlane.example/spliced/internal/protocol/stray"
)

// searchKey holds a search's progress.
var searchKey = []byte(keyspace.RecoverySearch)

// search looks for our money in channels that the store has no record of. A node has one unless it can rule a restore
// out, which a single machine or a late first start cannot. So most searches run on nodes that have lost nothing, and
// there a search must only watch: it neither seeks nor recovers a channel that the store knows in any form.
//
// It knows a stray commitment for ours by a payment key from the pool, by the payment key that an older
// channel derives from its peer's id, or by a backup that a peer has given back.
type search struct {
	progress
	strays *stray.Index
	leads  *leads
	// pool is made when it is first needed.
	pool map[stray.Script]keys.PaymentKey
	// due says that the index has changed, or a peer has come, since they were last compared.
	due bool
	// scanner has asked for the block that a search which is Behind needs next.
	scanner *blockcursor.Scanner
	// began is the height that the store had when this leader started.
	began int32
	// bySign says that the shard had run with no search until then.
	bySign bool
}

type progress struct {
	// From is the first block that the index was given.
	From int32 `cbor:"1,keyasint"`
	// Behind is the last, while it reads blocks that the shard had passed before the search began.
	Behind *blockcursor.Place `cbor:"2,keyasint,omitempty"`
	// LostHTLCs outlasts the recovered channel that had some.
	LostHTLCs   bool          `cbor:"3,keyasint,omitzero"`
	Unexplained []unexplained `cbor:"4,keyasint,omitempty"`
	// Lasting says that the shard began on files that may be a copy from before the real first start.
	Lasting bool `cbor:"5,keyasint,omitzero"`
	// Claimed is the last height at which a lost channel was found by a pool key that slots here may have used.
	// Its recovered channel may be on another shard.
	Claimed int32 `cbor:"10,keyasint,omitzero"`
	// FromSeed outlasts the setting that says so. Only a single machine stores it.
	FromSeed bool `cbor:"11,keyasint,omitzero"`
	Gaps     gaps `cbor:"12,keyasint,omitzero"`
}

func (p *progress) save(store group.Store) { store.Put(searchKey, codec.Marshal(p)) }

// merge joins the searches of two shards, whose indexes become one.
func (p *progress) merge(other *progress) error {
	if p.Behind != nil || other.Behind != nil {
		return fmt.Errorf("%w: one is searching earlier blocks for lost channels", keyspace.ErrNotNow)
	}
	p.From, p.Claimed = min(cmp.Or(p.From, other.From), cmp.Or(other.From, p.From)), max(p.Claimed, other.Claimed)
	p.LostHTLCs, p.Lasting, p.FromSeed = p.LostHTLCs || other.LostHTLCs, p.Lasting || other.Lasting, p.FromSeed || other.FromSeed
	p.Gaps.merge(other.Gaps)
	p.Unexplained = keyspace.Union(p.Unexplained, other.Unexplained)
	return nil
}

// rescanned is the event that brings a search that is behind its next block.
type rescanned struct {
	by    *blockcursor.Scanner
	block *chain.Block
}

func (s *lostChannels) startSearch() {
	if !s.KeysByPeer {
		s.Shared.PaymentKeys = s.paymentKeys(s.Coordinator)
	}
	stored := s.Env.Get(searchKey)
	height := s.Blocks.Height()
	lasting := s.Blocks.New && s.MayBeCopy || stored != nil && codec.Stored[progress](stored).Lasting
	if s.Birth == 0 && !s.Gate.MayHaveLostRecords() && !lasting {
		if stored != nil {
			s.Env.Delete(searchKey) // so that a later search reads the blocks that pass meanwhile
		}
		return
	}
	x := &search{strays: stray.Open(s.Env, height), leads: s.loadLeads(), due: true, began: height, bySign: stored == nil && !s.Blocks.New}
	s.search = x
	if s.Birth == 0 && s.Gate.Rollbacks == 0 && x.leads.dropLost(s.hasEnded) { // Earlier releases made leads of such channels.
		x.leads = s.loadLeads()
	}
	if s.Slots.Version > 0 { // After a merge, each shard's index may have the closes of the other's channels.
		x.strays.RemoveKnown(s.accounted())
	}
	from := height + 1
	if s.Birth > 0 {
		from = s.Birth
	}
	if stored != nil {
		x.progress = *codec.Stored[progress](stored)
	} else {
		// Format 4's recovered channels read the chain by themselves. The search goes on from where they had got to.
		for _, e := range s.Active() {
			if e.Recovers() {
				from = min(from, e.Resolution.Rescan.Height+1)
			}
		}
	}
	if s.Birth > 0 && s.Birth != x.Gaps.Birth { // The operator has asked for another search.
		x.Gaps.Since = 0
	}
	if stored == nil || from < x.From || from <= x.Gaps.LeftOut && (x.Gaps.Since == 0 || s.Birth == 0) {
		x.From, x.Behind, x.Lasting, x.Gaps.LeftOut = min(from, cmp.Or(x.From, from)), nil, lasting, min(x.Gaps.LeftOut, from-1)
		if from <= height {
			x.Behind = &blockcursor.Place{Cursor: chain.Cursor{Height: from - 1}}
		}
		x.save(s.Env)
	}
	if s.Birth > 0 && s.Gate.Alone && !x.FromSeed {
		x.FromSeed = true
		x.save(s.Env)
	}
	x.strays.Fit(s.strayRoom(height))
	s.rescan()
}

func (s *lostChannels) loadLeads() *leads { return loadLeads(s.Env, max(1, s.Slots.Share(maxHearsay))) }

func (s *lostChannels) rescan() {
	if behind := s.search.Behind; behind != nil {
		s.rescanAfter(behind.Cursor)
	}
}

func (s *lostChannels) rescanAfter(after chain.Cursor) {
	env, scanner := s.Env, &blockcursor.Scanner{Source: s.Chain, Name: fmt.Sprint("search ", s.Env.Self()), Watch: s.watch}
	s.search.scanner = scanner
	scanner.Ask(after, chain.Receipts{}, func(b *chain.Block) { env.Post(&rescanned{scanner, b}) })
}

func (s *lostChannels) rescanned(e *rescanned) {
	x, b := s.search, e.block
	if e.by != x.scanner || !x.scanner.Complete(b) {
		return
	}
	if after, needed := x.Behind.Detour(b); needed {
		s.rescanAfter(after)
		return
	}
	changed := s.index(b)
	x.Behind.MoveTo(b)
	s.Blocks.AlsoRead(b)
	if b.Height >= s.Shared.Height {
		x.Behind = nil
	}
	if changed || x.Behind == nil || b.Height%1000 == 0 {
		x.save(s.Env)
	}
	s.rescan()
}

// findStrays takes a block that the channels have been given, and reports whether it stored anything.
func (s *lostChannels) findStrays(b *chain.Block) bool {
	return s.search != nil && s.search.Behind == nil && s.index(b)
}

func (s *lostChannels) index(b *chain.Block) (changed bool) {
	var known map[chainhash.Hash]bool
	changed = s.search.strays.Connect(b, func(id chainhash.Hash) bool {
		if known == nil {
			known = s.accounted()
		}
		return known[id]
	}, s.strayRoom(b.Height))
	s.search.due = s.search.due || changed
	return s.explainBy(b) || changed
}

// accounted returns the closes that the shard's channels know as their own.
func (s *lostChannels) accounted() map[chainhash.Hash]bool {
	known := map[chainhash.Hash]bool{}
	for _, e := range s.Active() {
		e.Accounts(func(id chainhash.Hash) { known[id] = true })
	}
	return known
}

// searchIsCurrent is false while an output that looks unspent may have been swept by our former self.
func (s *lostChannels) searchIsCurrent() bool {
	return s.search.Behind == nil && s.Shared.Height >= s.Shared.Tip
}
