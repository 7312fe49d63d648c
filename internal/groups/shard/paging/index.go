package paging

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/stray"
)

// Stub is all that stays in memory of an evicted channel. It has no pointers, so the collector never reads it.
type Stub struct {
	// Alias is zero in a free place.
	Alias                 ln.ShortID
	spendable, receivable ln.Msat
	height, confirmedAt   int32
	// Local and Idleness let the treasury and listings find idle money without reading the store.
	Local    ln.Msat
	Idleness channel.Idleness
	Memo     recovery.Memo
	// Restarted says that this leader has had the channel in memory, and so that Memo holds.
	Restarted bool
	Peer      ln.NodeID
	idPrefix  [6]byte
	// Payout caches the script of the peer's keys.ByPeer for a restored node. It is zero until that is needed.
	Payout stray.Script
}

const pageSize = 128

// place says where in Index.pages a channel is.
type place struct {
	alias ln.ShortID
	at    int
}

func comparePlace(p place, alias ln.ShortID) int { return cmp.Compare(p.alias, alias) }

// outPointKey stands for an outpoint. A false match only loads a channel for nothing.
type outPointKey uint64

func keyOf(o wire.OutPoint) outPointKey {
	return outPointKey(binary.LittleEndian.Uint64(o.Hash[:]) + uint64(o.Index))
}

// Index finds a shard's evicted channels, sums them up, and keeps their rows in step with itself.
type Index struct {
	store group.Store
	// pages hold the stubs, so that growing copies none. end is the first place that has never been used.
	pages []*[pageSize]Stub
	end   int
	free  []int
	// ordered is in order of alias.
	ordered    []place
	byOutPoint map[outPointKey]int
	// No stub's height is below firstHeight, or its confirmedAt above lastConfirmed. Other blocks need no look at the stubs.
	firstHeight, lastConfirmed int32
	totals                     op.Totals
	// largestUnknown says that the channel behind one of the totals' maxima has been taken.
	largestUnknown bool
}

// Open reads a shard's evicted peers, and shows each channel's Summary to visit.
func Open(store group.Store, visit func(ln.NodeID, *channel.Summary)) *Index {
	x := &Index{store: store, firstHeight: channel.Never}
	type funding struct {
		key outPointKey
		at  int
	}
	var fundings []funding
	for peer, r := range Evicted(store, nil) {
		for i := range r.Channels {
			s := &r.Channels[i]
			at := x.add(peer, s)
			x.ordered = append(x.ordered, place{s.Alias, at})
			for _, o := range s.Fundings {
				fundings = append(fundings, funding{keyOf(o), at})
			}
			visit(peer, s)
		}
	}
	x.byOutPoint = make(map[outPointKey]int, len(fundings)) // cheaper than one that grows
	for _, f := range fundings {
		x.byOutPoint[f.key] = f.at
	}
	slices.SortFunc(x.ordered, func(a, b place) int { return comparePlace(a, b.alias) })
	return x
}

// Reopen returns the Index of the rows that are left after some slots have moved away.
func (x *Index) Reopen() *Index {
	left := Open(x.store, func(ln.NodeID, *channel.Summary) {})
	for s := range left.All {
		*s = *x.Find(s.Alias)
	}
	return left
}

func (x *Index) stub(at int) *Stub { return &x.pages[at/pageSize][at%pageSize] }

// add leaves it to the caller to enter the stub in ordered and byOutPoint.
func (x *Index) add(peer ln.NodeID, s *channel.Summary) (at int) {
	if last := len(x.free) - 1; last >= 0 {
		at, x.free = x.free[last], x.free[:last]
	} else {
		at, x.end = x.end, x.end+1
	}
	if at == len(x.pages)*pageSize {
		x.pages = append(x.pages, new([pageSize]Stub))
	}
	*x.stub(at) = Stub{
		Alias: s.Alias, Peer: peer, idPrefix: [6]byte(s.ID[:]), height: s.Height, confirmedAt: s.ConfirmedAt,
		spendable: s.Spendable, receivable: s.Receivable, Local: s.Local, Idleness: s.Idleness,
	}
	x.firstHeight, x.lastConfirmed = min(x.firstHeight, s.Height), max(x.lastConfirmed, s.ConfirmedAt)
	x.totals.Add(&op.Totals{Local: s.Local, Spendable: s.Spendable, Receivable: s.Receivable, LargestSpendable: s.Spendable, LargestReceivable: s.Receivable})
	return at
}

func (x *Index) remove(s *channel.Summary) Stub {
	i, _ := slices.BinarySearchFunc(x.ordered, s.Alias, comparePlace)
	at := x.ordered[i].at
	stub := *x.stub(at)
	*x.stub(at), x.free, x.ordered = Stub{}, append(x.free, at), slices.Delete(x.ordered, i, i+1)
	for _, o := range s.Fundings {
		delete(x.byOutPoint, keyOf(o))
	}
	t := &x.totals
	t.Add(&op.Totals{Local: -s.Local, Spendable: -s.Spendable, Receivable: -s.Receivable})
	x.largestUnknown = x.largestUnknown || s.Spendable == t.LargestSpendable || s.Receivable == t.LargestReceivable
	return stub
}

// Evict stores a peer's Record, with a Memo for each of its channels. It returns false and changes nothing if another
// evicted peer claims one of their outpoints, since a block could then find only one of the two.
func (x *Index) Evict(peer ln.NodeID, r *Record, memos []recovery.Memo) bool {
	for _, s := range r.Channels {
		if slices.ContainsFunc(s.Fundings, func(o wire.OutPoint) bool { return x.FundedBy(o) != nil }) {
			return false
		}
	}
	x.store.Create(peerKey(peer), codec.Marshal(r))
	for n, s := range r.Channels {
		Unenroll(x.store, s.Alias)
		at := x.add(peer, &s)
		x.stub(at).Memo, x.stub(at).Restarted = memos[n], true
		for _, o := range s.Fundings {
			x.byOutPoint[keyOf(o)] = at
		}
		i, _ := slices.BinarySearchFunc(x.ordered, s.Alias, comparePlace)
		x.ordered = slices.Insert(x.ordered, i, place{s.Alias, at})
	}
	return true
}

// Record returns nil unless the peer is evicted.
func (x *Index) Record(peer ln.NodeID) *Record {
	if x.Len() == 0 {
		return nil
	}
	if stored := x.store.Get(peerKey(peer)); stored != nil {
		return codec.Stored[Record](stored)
	}
	return nil
}

// Take undoes Evict, and returns a Stub for each of the Record's channels. The caller must load them.
func (x *Index) Take(peer ln.NodeID, r *Record) (stubs []Stub) {
	x.store.Delete(peerKey(peer))
	for i := range r.Channels {
		Enroll(x.store, r.Channels[i].Alias)
		stubs = append(stubs, x.remove(&r.Channels[i]))
	}
	return stubs
}

// Len counts the channels.
func (x *Index) Len() int { return len(x.ordered) }

// Find returns nil unless the channel is evicted. Like every *Stub, the result is valid until the next Evict or Take.
func (x *Index) Find(alias ln.ShortID) *Stub {
	if i, found := slices.BinarySearchFunc(x.ordered, alias, comparePlace); found {
		return x.stub(x.ordered[i].at)
	}
	return nil
}

// FundedBy returns a channel of the peer that may have a funding at that outpoint, or nil.
func (x *Index) FundedBy(o wire.OutPoint) *Stub {
	if at, found := x.byOutPoint[keyOf(o)]; found {
		return x.stub(at)
	}
	return nil
}

// From visits the channels in order, from an alias on.
func (x *Index) From(alias ln.ShortID) iter.Seq[*Stub] {
	return func(yield func(*Stub) bool) {
		from, _ := slices.BinarySearchFunc(x.ordered, alias, comparePlace)
		for _, p := range x.ordered[from:] {
			if !yield(x.stub(p.at)) {
				return
			}
		}
	}
}

// All visits the channels as they lie in memory, which is several times faster than From.
func (x *Index) All(yield func(*Stub) bool) {
	for i := range x.end {
		if s := x.stub(i); s.Alias != 0 && !yield(s) {
			return
		}
	}
}

// MayHave reports whether the channel's id begins as that one does.
func (s *Stub) MayHave(id ln.ChannelID) bool { return s.idPrefix == [6]byte(id[:]) }

// Concerned lists the peers whose channels must be given a block, perhaps with repeats. The caller must Take them all.
func (x *Index) Concerned(b *chain.Block) (peers []ln.NodeID) {
	if x.Len() == 0 {
		return nil
	}
	for _, tx := range b.Txs {
		for _, in := range tx.TxIn {
			if s := x.FundedBy(in.PreviousOutPoint); s != nil {
				peers = append(peers, s.Peer)
			}
		}
	}
	if x.lastConfirmed < b.Height && b.Height < x.firstHeight {
		return peers
	}
	x.firstHeight, x.lastConfirmed = channel.Never, 0
	for s := range x.All {
		if s.height <= b.Height || b.Height <= s.confirmedAt {
			peers = append(peers, s.Peer)
		} else {
			x.firstHeight, x.lastConfirmed = min(x.firstHeight, s.height), max(x.lastConfirmed, s.confirmedAt)
		}
	}
	return peers
}

// Totals sums up the channels.
func (x *Index) Totals() op.Totals {
	if t := &x.totals; x.largestUnknown {
		t.LargestSpendable, t.LargestReceivable, x.largestUnknown = 0, 0, false
		for s := range x.All {
			t.LargestSpendable, t.LargestReceivable = max(t.LargestSpendable, s.spendable), max(t.LargestReceivable, s.receivable)
		}
	}
	return x.totals
}
