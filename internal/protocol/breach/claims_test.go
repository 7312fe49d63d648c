package breach_test

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/breach"
	"harborlane.example/spliced/internal/protocol/channel"
)

func isOfSome(amount ln.Sat) bool { return amount/1000 == some.Sat()/1000 }

// holdTwo has the cheat begin a payment that the test settles, and one that stays unpaid. It returns the first, and the cheat's commitment with both.
func (s *scene) holdTwo() (*rig.Payment, *wire.MsgTx) {
	s.claims = true
	paid := s.cheat.Hold(s.other, some)
	s.cheat.Hold(s.other, 2*some)
	s.Run()
	return paid, s.cheat.Commitments()[0].Tx
}

// requireClaimed requires that the watch has taken the paid HTLC and nothing else, and that the shard's next leader books that.
func (s *scene) requireClaimed(commitment *wire.MsgTx) {
	s.T.Helper()
	left := s.unspent(commitment)
	require.Len(s.T, left, 3, "two balances and the HTLC that was not paid")
	require.False(s.T, slices.ContainsFunc(left, isOfSome))
	require.Zero(s.T, s.meter.Breaches.Load())
	claimed := s.published[len(s.published)-1]

	s.hub.Restart()
	s.Mine(10)
	require.True(s.T, slices.ContainsFunc(s.hub.Wallet().Coins, func(c op.Coin) bool { return c.OutPoint.Hash == claimed.TxHash() }))
	var gained, swept ln.Sat
	for i := range commitment.TxOut {
		for _, spender := range s.Chain.Spenders(wire.OutPoint{Hash: commitment.TxHash(), Index: uint32(i)}) {
			if spender.Height != 0 {
				gained += ln.Sat(spender.Tx.TxOut[0].Value)
			}
		}
	}
	s.hub.Tamper(func(c *channel.Channel) {
		if c.Alias == s.cheat.Far.Alias {
			swept = c.Progress().Swept
		}
	})
	require.Equal(s.T, gained, swept)
}

func TestAnHTLCIsClaimedWithAPreimageInItsOwnRows(t *testing.T) {
	s := newScene(t, rig.Options{})
	paid, commitment := s.holdTwo()
	s.cheat.Stop()
	paid.Settle()
	s.Run()
	s.stopHub()
	s.mine(commitment)
	s.watch(1)
	s.requireClaimed(commitment)
}

func TestAnHTLCIsClaimedWithThePreimageThatItsPayeeShowsOnChain(t *testing.T) {
	s := newScene(t, rig.Options{})
	paid, commitment := s.holdTwo()
	s.replicate()
	s.hub.Stop()
	s.cheat.Stop()
	s.mine(commitment)
	s.watch(1)
	require.Empty(t, s.published)
	paid.Settle()
	rig.Ask[op.Channel](s.other.Node, &op.Close{Channel: s.other.Alias, Force: true})
	s.watch(5)
	s.requireClaimed(commitment)
}

// beside is a machine that also has the rows of a shard with a leader.
type beside struct {
	*scene
	led *grouptest.Group
	// index is that shard's.
	index group.Index
	// elsewhere says that only other machines have them.
	elsewhere bool
}

func (b beside) Shards() []group.Index            { return []group.Index{b.shard, b.index} }
func (b beside) HasLeader(shard group.Index) bool { return shard == b.index }

func (b beside) Read(shard group.Index, read func(breach.Rows, uint64)) {
	if shard != b.index {
		b.scene.Read(shard, read)
	} else if !b.elsewhere {
		read(salvaged{Store: rowsOf(b.led)}, 1)
	}
}

func TestAnHTLCIsClaimedWithAPreimageThatAnotherShardCannotDeliver(t *testing.T) {
	t.Run("on this machine", func(t *testing.T) { claimsByALetter(t, false) })
	t.Run("on another", func(t *testing.T) { claimsByALetter(t, true) })
}

func claimsByALetter(t *testing.T, elsewhere bool) {
	w, hub, phones := rig.Star(t, 1, 4, rig.Options{Shards: 2})
	s := &scene{World: w, Source: w.Chain.Source(), hub: hub, cheat: phones[0], founded: 2, meter: new(breach.Meter)}
	payers := s.cheat.Far.Shard()
	s.other = phones[slices.IndexFunc(phones, func(e *rig.End) bool { return e.Far.Shard() != payers })]
	s.shard = payers.Env().Self()
	payees := s.other.Far.Shard()
	s.watcher = breach.New(breach.Config{
		Replicas: beside{s, payees, payees.Env().Self(), elsewhere}, Founded: s.founded, Chain: s, Ring: hub.Ring, Curve: curve.NewBatch(),
		Wake: func() { s.woken = true }, Meter: s.meter, Log: slog.New(slog.DiscardHandler),
		Ask: func(shard group.Index, r *op.FindPreimages, answer func(*op.Preimages)) {
			require.True(t, elsewhere)
			answer(hub.Groups[shard].Ask(r).(*op.Preimages))
		},
	})
	paid, commitment := s.holdTwo()
	s.replicate()
	payers.Stop()
	s.cheat.Stop()
	s.mine(commitment)
	s.watch(1)
	require.Empty(t, s.published)
	paid.Settle()
	s.Run()
	s.watch(2)
	s.requireClaimed(commitment)
}

func TestOpenBugAPayeeThatKeepsItsChannelOpenIsNeverTimedOut(t *testing.T) {
	s := newScene(t, rig.Options{})
	s.holdTwo()
	funding := s.other.View().Funding
	s.stopHub()
	s.watch(400)
	openbugs.Expect(t, "unlisted-31", !s.Chain.Output(funding).Unspent, "a shard with no leader closes a channel whose offered HTLC has expired")
}
