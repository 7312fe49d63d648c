package breach_test

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/lab/rig"
)

// badBlock has the keys above after, up to last. A seek for any of those reads it, whether or not that key is there.
type badBlock struct{ after, last string }

func (b badBlock) holds(key string) bool { return b.after < key && key <= b.last }

// damagedRows fails as a store.Pinned does.
type damagedRows struct {
	grouptest.Store
	bad []badBlock
}

func (r damagedRows) check(key []byte) {
	if slices.ContainsFunc(r.bad, func(b badBlock) bool { return b.holds(string(key)) }) {
		panic(codec.ErrUnreadable)
	}
}

func (r damagedRows) Get(key []byte) []byte {
	r.check(key)
	return r.Store.Get(key)
}

func (r damagedRows) Scan(prefix, from []byte, visit func(key, value []byte) bool) {
	r.check([]byte(max(string(prefix), string(from))))
	r.Store.Scan(prefix, from, func(key, value []byte) bool {
		r.check(key)
		return visit(key, value)
	})
}

func TestABadBlockHidesOnlyTheChannelsThatHaveRowsInIt(t *testing.T) {
	const channels = 6
	for _, blocks := range [][]int{{0}, {2}, {5}, {0, 1}, {0, 4}} {
		w, hub, phones := rig.Star(t, 1, channels, rig.Options{})
		s := &scene{World: w, Source: w.Chain.Source(), hub: hub, cheat: phones[0], other: phones[1], shard: group.Shard(0), founded: 1}
		revoked := map[string]*wire.MsgTx{}
		var prefixes []string
		for i, phone := range phones {
			prefix := string(binary.BigEndian.AppendUint64([]byte(keyspace.Channels), uint64(phone.Far.Alias)))
			revoked[prefix], prefixes = phone.Commitments()[0].Tx, append(prefixes, prefix)
			phone.Pay(phones[(i+1)%channels], some).Succeeds()
		}
		s.stopHub()
		slices.Sort(prefixes)
		keys := slices.Sorted(maps.Keys(s.rows))
		for _, n := range blocks {
			first := slices.IndexFunc(keys, func(key string) bool { return strings.HasPrefix(key, prefixes[n]) })
			s.bad = append(s.bad, badBlock{keys[first-1], keys[first]})
		}
		for _, phone := range phones[2:] {
			phone.Stop()
		}
		for _, prefix := range prefixes {
			s.mine(revoked[prefix])
		}
		s.restart()
		s.watch(1)
		for n, prefix := range prefixes {
			require.Equal(t, slices.Contains(blocks, n), len(s.unspent(revoked[prefix])) == 2, "channel %d, with %v damaged", n, blocks)
		}
		require.Positive(t, s.meter.Unreadable.Load())
	}
}

func TestABadBlockOfHistoryOrWithTheCursorCostsNoPenaltyOnTheBalance(t *testing.T) {
	s := newScene(t, rig.Options{})
	gone := s.cheat.Hold(s.other, some)
	s.Run()
	revoked := s.cheat.Commitments()[0].Tx
	gone.Settle()
	gone.Succeeds()
	s.revoke()
	s.stopHub()
	s.bad = []badBlock{{"A", "I"}}
	s.mine(revoked)
	s.watch(1)
	require.Len(t, s.unspent(revoked), 2)
	require.True(t, slices.ContainsFunc(s.unspent(revoked), isOfSome), "the HTLC is left")
	require.EqualValues(t, 1, s.meter.Breaches.Load())
	require.EqualValues(t, 1, s.meter.Unreadable.Load())
}
