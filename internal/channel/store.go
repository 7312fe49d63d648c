package channel

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/commit"
	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// First bytes of keys. All but the Ledger's go on with the channel's alias.
const (
	livePrefix    = 'c' // then one of the kinds below
	historyPrefix = 'H' // then the last commitment that could hold an HTLC, and its key: pastHTLC
	requestPrefix = 'r' // then the idempotency key: a finished op.Splice
	closedPrefix  = 'z' // op.Channel
	chorePrefix   = 'D' // chore
	txPrefix      = 't'
	fatePrefix    = 'f'
)

// The records of a channel that is not closed. A payment rewrites only the small ones.
const (
	bookKind   = 'b'
	htlcKind   = 'h' // then direction and id
	signedKind = 'o' // the fundings that the signatures are on
	pointsKind = 'p' // the peer's
	roundKind  = 'r'
	sigsKind   = 's'
	slotKind   = 'v' // then the slot
	frozenKind = 'x' // onchain.Snapshot
	closerKind = 'y'
)

// unsaved lists what has changed since the last Save.
type unsaved struct {
	book, round, sigs bool
	// view says that observers should be shown the channel again.
	view    bool
	slots   []int
	erased  []*htlc
	retired []*htlc
	// frozen is for the snapshot, and closer holds the Closer's state if that is new.
	frozen bool
	closer []byte
}

// pastHTLC is what punishing a revoked commitment needs to know of an HTLC that it may hold. The
// amount is in the commitment itself.
type pastHTLC struct {
	Hash   ln.Hash
	Expiry uint32
	Since  uint64
}

// changed notes a change to the book.
func (c *Channel) changed() { c.unsaved.book, c.unsaved.view = true, true }

func (c *Channel) touch(h *htlc) { h.dirty, c.unsaved.round = true, true }

// erase deletes an HTLC's records.
func (c *Channel) erase(h *htlc) { c.unsaved.erased = append(c.unsaved.erased, h) }

// retire erases an HTLC that was in the peer's commitments, and keeps it for punishing them.
func (c *Channel) retire(h *htlc) {
	c.erase(h)
	if !c.Remote.Trims(h.Amount) {
		c.unsaved.retired = append(c.unsaved.retired, h)
	}
}

func aliasKey(prefix byte, alias ln.ShortID) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 32), prefix), uint64(alias))
}

// key is valid until the next is made, by any channel.
func (c *Channel) key(kind byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(c.env.key[:0], livePrefix), uint64(c.Alias)), kind)
}

func (h *htlc) key(prefix []byte) []byte {
	direction := byte(0)
	if h.Incoming {
		direction = 1
	}
	return binary.BigEndian.AppendUint64(append(prefix, direction), h.ID)
}

// Save writes what has changed. It reports whether anything but a payment changed the View.
func (c *Channel) Save() (viewChanged bool) {
	if c.Stage < confirming {
		return false
	}
	u, store := c.unsaved, c.env.Store
	c.unsaved = unsaved{}
	if c.Gone() {
		c.archive()
		return u.view
	}
	if u.book {
		store.Put(c.key(bookKind), codec.Marshal(&c.book))
	}
	if u.sigs {
		c.saveSigs()
	}
	if u.frozen {
		store.Put(c.key(frozenKind), codec.Marshal(c.frozen))
	}
	if u.closer != nil {
		store.Put(c.key(closerKind), u.closer)
	}
	for _, slot := range u.slots {
		c.put(append(c.key(slotKind), byte(slot)), (*slotRecord)(&c.revocations.Slots[slot]))
	}
	if p := c.peerPoints(); p != c.savedPoints {
		c.savedPoints = p
		c.put(c.key(pointsKind), &c.savedPoints)
	}
	if u.round {
		c.put(c.key(roundKind), &c.round)
		c.saveHTLCs(u)
	}
	return u.view
}

func (c *Channel) put(key []byte, record codec.Flat) {
	c.env.Store.Put(key, c.env.record.Flatten(record))
}

func (c *Channel) saveSigs() {
	if !slices.EqualFunc(c.sigs, c.savedSigned, func(s fundingSigs, id chainhash.Hash) bool { return s.TxID == id }) {
		c.savedSigned = make(txidList, len(c.sigs))
		for i := range c.sigs {
			c.savedSigned[i] = c.sigs[i].TxID
		}
		c.put(c.key(signedKind), &c.savedSigned)
	}
	c.put(c.key(sigsKind), &c.sigs)
}

func (c *Channel) saveHTLCs(u unsaved) {
	store := c.env.Store
	// Erasures come first, because an id that was taken back is used again.
	for _, h := range u.erased {
		if h.stored {
			store.Delete(h.key(c.key(htlcKind)))
		}
	}
	for _, h := range u.retired {
		key := h.key(historyKey(c.Alias, c.Acked.Number))
		c.put(key, &pastHTLC{Hash: h.Hash, Expiry: h.Expiry, Since: h.Since})
	}
	for _, h := range c.htlcs {
		if !h.stored {
			store.Create(h.key(c.key(htlcKind)), c.env.record.Flatten(h))
		} else if h.dirty {
			c.put(h.key(c.key(htlcKind)), h)
		}
		h.dirty, h.stored = false, true
	}
}

// archive replaces a finished channel's records with its last View.
func (c *Channel) archive() {
	store := c.env.Store
	var keys [][]byte
	store.Scan(aliasKey(livePrefix, c.Alias), nil, func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return true
	})
	for _, key := range keys {
		store.Delete(key)
	}
	if c.Stage == closed {
		c.env.Pruner.add(c.Alias, allHistory)
		store.Put(aliasKey(closedPrefix, c.Alias), codec.Marshal(c.View()))
	}
}

// Load reads a shard's channels in order of alias, offline. Each must then be advanced and saved,
// since it has dropped what the last connection left unsigned.
func Load(env *Env) []*Channel {
	channels := load(env, []byte{livePrefix})
	for _, c := range channels {
		c.unsure, c.dormant = env.Alone, env.Alone
		c.forgetSession()
	}
	return channels
}

func load(env *Env, prefix []byte) (channels []*Channel) {
	var c *Channel
	env.Store.Scan(prefix, nil, func(key, value []byte) bool {
		switch kind := key[9]; kind {
		case bookKind: // sorts first
			c = &Channel{book: *codec.Stored[book](value), env: env}
			channels = append(channels, c)
		case htlcKind:
			h := codec.Stored[htlc](value)
			h.stored = true
			c.htlcs = append(c.htlcs, h)
		case frozenKind, closerKind:
			c.loadCloser(kind, value)
		case pointsKind: // sorts before the round
			c.savedPoints = *codec.Stored[points](value)
		case roundKind:
			c.round = *codec.Stored[round](value)
			c.setPeerPoints(c.savedPoints)
			c.dropOnions()
		case signedKind: // sorts before the signatures
			c.savedSigned = *codec.Stored[txidList](value)
		case sigsKind:
			c.sigs = *codec.Stored[sigList](value)
			for i := range c.sigs {
				c.sigs[i].TxID = c.savedSigned[i]
			}
		case slotKind: // slots fill from the lowest
			c.revocations.Slots = append(c.revocations.Slots, commit.Slot(*codec.Stored[slotRecord](value)))
		}
		return true
	})
	return channels
}

// Closed lists a shard's archived channels in order, from an alias on.
func Closed(store group.Store, from ln.ShortID) iter.Seq[*op.Channel] {
	return func(yield func(*op.Channel) bool) {
		store.Scan([]byte{closedPrefix}, aliasKey(closedPrefix, from), func(_, value []byte) bool {
			return yield(codec.Stored[op.Channel](value))
		})
	}
}

// FinishedSplices lists the finished requests of one channel, or of all if alias is zero, oldest first.
func FinishedSplices(store group.Store, alias ln.ShortID) []*op.Splice {
	prefix := []byte{requestPrefix}
	if alias != 0 {
		prefix = aliasKey(requestPrefix, alias)
	}
	list := group.All[op.Splice](store, prefix)
	slices.SortStableFunc(list, func(a, b *op.Splice) int {
		return cmp.Or(cmp.Compare(a.Channel, b.Channel), a.Created.Compare(b.Created))
	})
	return list
}

func (c *Channel) requestKey(key string) []byte {
	return append(aliasKey(requestPrefix, c.Alias), key...)
}
