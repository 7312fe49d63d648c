package channel

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// The records of a channel that is not closed. Those of its commitments sort after the first four.
const (
	slowKind     = 'b'
	spliceKind   = 'c'
	activityKind = 'd'
	feeKind      = 'e'
	frozenKind   = 'x'
	monitorKind  = onchain.StateKind
)

// unsaved lists what has changed since the last Save, besides the slow state and the commitments.
type unsaved struct {
	// view says that observers should be shown the channel again.
	view bool
}

// digests sum up what a channel's slow state and its splice hold. That of no splice is zero.
type digests struct {
	slow, splice uint64
	// fees is left out of slow.
	fees feeRow
}

// feeRow takes the place of those fields in the slow state's row, until that is next written. A rise in fees changes them on
// all of a hub's channels at once, just when the hub and its peers have least time for their large rows.
type feeRow struct {
	Allowed  uint16
	FeeFloor ln.FeeRate
}

func (r *feeRow) Walk(w *codec.Walker) {
	codec.Number(w, &r.Allowed)
	codec.Number(w, &r.FeeFloor)
}

func (s *slowState) feeRow() feeRow { return feeRow{s.Fees.Allowed, s.Fees.FeeFloor} }

func (s *slowState) setFeeRow(r feeRow) { s.Fees.Allowed, s.Fees.FeeFloor = r.Allowed, r.FeeFloor }

func (c *Channel) digest() digests {
	d := digests{splice: c.Splicer.Digest(&c.env.digester), fees: c.feeRow()}
	c.setFeeRow(feeRow{})
	d.slow = c.env.digester.Digest(&c.slowState)
	c.setFeeRow(d.fees)
	return d
}

func (c *Channel) slowChanged() bool { return c.digest() != c.savedSlow }

func aliasKey(prefix string, alias ln.ShortID) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 32), prefix...), uint64(alias))
}

// prefix begins the keys of the channel's records. It is valid until the next is made, by any channel.
func (c *Channel) prefix(table string) []byte {
	return binary.BigEndian.AppendUint64(append(c.env.key[:0], table...), uint64(c.Alias))
}

func (c *Channel) key(kind byte) []byte { return append(c.prefix(keyspace.Channels), kind) }

// Save writes what has changed. It reports whether anything but a payment or its feeRow changed the View.
func (c *Channel) Save() (viewChanged bool) {
	if !c.Stored() {
		return false
	}
	c.stranger.update(c)
	c.Guard.Stamp(c.env.Trust)
	u, store, digest := c.unsaved, c.env.Store, c.digest()
	was := c.savedSlow
	slowChanged := digest.slow != was.slow || digest.splice != was.splice
	c.unsaved, c.savedSlow = unsaved{}, digest
	if c.Gone() {
		c.archive()
		return u.view || slowChanged
	}
	switch fees := digest.fees != was.fees; {
	case digest.slow != was.slow || fees && !format.Has(format.FeeRows):
		store.Put(c.key(slowKind), codec.Marshal(&c.slowState))
		if c.hasFeeRow {
			c.hasFeeRow = false
			store.Delete(c.key(feeKind))
		}
	case fees:
		c.hasFeeRow = true
		store.Put(c.key(feeKind), c.env.walker.Flatten(&c.savedSlow.fees))
	}
	switch {
	case digest.splice == was.splice:
	case c.Splicer.HasRecord():
		store.Put(c.key(spliceKind), c.Splicer.Encode())
	default:
		store.Delete(c.key(spliceKind))
	}
	if c.Activity != c.savedActivity {
		c.savedActivity = c.Activity
		store.Put(c.key(activityKind), c.env.walker.Flatten(&c.Activity))
	}
	c.commits.Save(&c.env.writer, store, c.prefix(keyspace.Channels))
	if r := c.resolver(); r != nil {
		r.save()
	}
	return u.view || slowChanged
}

// archive replaces a finished channel's records with its last View.
func (c *Channel) archive() {
	store := c.env.Store
	var keys [][]byte
	store.Scan(aliasKey(keyspace.Channels, c.Alias), nil, func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return true
	})
	for _, key := range keys {
		store.Delete(key)
	}
	if !c.forgotten() {
		c.env.Pruner.add(&chore{Alias: c.Alias, Below: allHistory})
		store.Put(aliasKey(keyspace.ClosedChannels, c.Alias), codec.Marshal(c.View()))
	}
}

// Aliases lists a shard's live channels from their own rows. That is too slow for a hub.
func Aliases(store group.Store) (aliases []ln.ShortID) {
	store.Scan([]byte(keyspace.Channels), nil, func(key, _ []byte) bool {
		if alias, _ := AliasOfKey(key); key[9] == slowKind {
			aliases = append(aliases, alias)
		}
		return true
	})
	return aliases
}

// Decode reads a channel as it was last saved, or returns nil if it is closed or unknown. It draws no conclusions,
// changes nothing and raises no event. A new leader must follow it with Restart, and
// the leader that evicted the channel with Resume.
func Decode(env *Env, alias ln.ShortID) *Channel {
	var c *Channel
	env.Store.Scan(aliasKey(keyspace.Channels, alias), nil, func(key, value []byte) bool {
		switch key[9] {
		case slowKind: // sorts first
			c = readChannel(env, value)
		case spliceKind:
			c.Splicer.Decode(value)
			c.savedSlow = c.digest()
		case activityKind:
			codec.StoredIn(value, &c.Activity)
			c.savedActivity = c.Activity
		case feeKind:
			codec.StoredIn(value, &c.savedSlow.fees)
			c.setFeeRow(c.savedSlow.fees)
			c.hasFeeRow = true
		case frozenKind: // sorts before the Monitor's state
			r := c.resolver()
			r.frozen = codec.Stored[onchain.Snapshot](value)
			r.startMonitor(nil)
		case monitorKind:
			r := c.resolver()
			r.startMonitor(slices.Clone(value))
			r.outdated = r.provedOld()
		default:
			c.commits.Read(key[9:], value)
		}
		return true
	})
	if c != nil {
		c.restoreFundings()
	}
	return c
}

// readChannel begins a Channel with the row of its slow state.
func readChannel(env *Env, row []byte) *Channel {
	c := &Channel{env: env}
	codec.StoredIn(row, &c.slowState)
	c.phase = c.Stage.phase(c)
	c.attach()
	c.savedSlow = c.digest()
	return c
}

// Closed lists a shard's archived channels in order, from an alias on.
func Closed(store group.Store, from ln.ShortID) iter.Seq[*op.Channel] {
	return func(yield func(*op.Channel) bool) {
		store.Scan([]byte(keyspace.ClosedChannels), aliasKey(keyspace.ClosedChannels, from), func(_, value []byte) bool {
			return yield(codec.Stored[op.Channel](value))
		})
	}
}

// PeerOfClosed returns the peer of an archived channel, or zero if none has that alias.
func PeerOfClosed(store group.Store, alias ln.ShortID) ln.NodeID {
	if data := store.Get(aliasKey(keyspace.ClosedChannels, alias)); data != nil {
		return codec.Stored[op.Channel](data).Peer
	}
	return ln.NodeID{}
}
