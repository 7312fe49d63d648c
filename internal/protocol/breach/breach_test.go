package breach_test

import (
	"encoding/binary"
	"log/slog"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/groupkit/blockcursor"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/breach"
	"harborlane.example/spliced/internal/protocol/channel"
)

const some ln.Msat = 40_000_000

// scene is a hub of one shard, and a machine that has a copy of that shard's rows.
type scene struct {
	*rig.World
	chain.Source
	hub          *rig.Node
	cheat, other *rig.End

	// The Watcher takes the rows for those of one shard of a hub that was founded with some.
	shard   group.Index
	founded int
	rows    grouptest.Store
	last    uint64
	led     bool
	reads   int
	watcher *breach.Watcher
	meter   *breach.Meter
	woken   bool
	// published has all that the Watcher has.
	published []*wire.MsgTx
	// claims lets it publish those of HTLCs too.
	claims bool
	// damage is what has taken any rows that are missing.
	damage error
}

func newScene(t *testing.T, o rig.Options) *scene {
	w, hub, phones := rig.Star(t, 1, 2, o)
	s := &scene{World: w, Source: w.Chain.Source(), hub: hub, cheat: phones[0], other: phones[1], shard: group.Shard(0), founded: 1}
	s.restart()
	return s
}

func (s *scene) Shards() []group.Index      { return []group.Index{s.shard} }
func (s *scene) HasLeader(group.Index) bool { return s.led }

func (s *scene) Read(_ group.Index, read func(breach.Rows, uint64)) {
	s.reads++
	read(salvaged{s.rows, s.damage}, s.last)
}

type salvaged struct {
	grouptest.Store
	damage error
}

func (s salvaged) Damage() error { return s.damage }

func (s *scene) Broadcast(tx *wire.MsgTx, done func(error)) {
	_, showsPreimage := bolt3.PreimageIn(tx.TxIn[0].Witness)
	require.True(s.T, bolt3.IsPenalty(tx.TxIn[0].Witness) || s.claims && showsPreimage)
	s.published = append(s.published, tx)
	s.Source.Broadcast(tx, done)
}

func (s *scene) restart() {
	s.meter = new(breach.Meter)
	s.watcher = breach.New(breach.Config{
		Replicas: s, Founded: s.founded, Chain: s, Ring: s.hub.Ring, Curve: curve.NewBatch(), Wake: func() { s.woken = true }, Meter: s.meter, Log: slog.New(slog.DiscardHandler),
	})
}

// replicate gives the machine the shard's present rows.
func (s *scene) replicate() { s.rows, s.last = rowsOf(s.cheat.Far.Shard()), s.last+1 }

func rowsOf(g *grouptest.Group) grouptest.Store {
	rows := grouptest.Store{}
	for _, key := range g.Keys("") {
		rows[key] = g.Committed(key)
	}
	return rows
}

// stopHub leaves the shard with no leader, and the phones off.
func (s *scene) stopHub() {
	s.replicate()
	s.hub.Stop()
	s.cheat.Stop()
	s.other.Stop()
}

func (s *scene) step() {
	for s.woken = true; s.woken; {
		s.woken = false
		s.watcher.Step(s.Now())
	}
}

// watch runs the Watcher past its grace, and then through some blocks.
func (s *scene) watch(blocks int) {
	s.step()
	s.Sim.Skip(breach.Grace)
	s.step()
	for range blocks {
		s.Mine(1)
		s.step()
	}
}

func (s *scene) mine(tx *wire.MsgTx) {
	require.NoError(s.T, s.Chain.Force(tx))
	s.Mine(1)
}

// revoke returns a commitment of the cheat's that a payment has revoked.
func (s *scene) revoke() *wire.MsgTx {
	revoked := s.cheat.Commitments()[0].Tx
	s.cheat.Pay(s.other, some).Succeeds()
	return revoked
}

// unspent lists the amounts of a transaction that no block has spent, but for anchors.
func (s *scene) unspent(tx *wire.MsgTx) (amounts []ln.Sat) {
	for i := range tx.TxOut {
		if o := s.Chain.Output(wire.OutPoint{Hash: tx.TxHash(), Index: uint32(i)}); o.Unspent && o.Amount > bolt3.AnchorAmount {
			amounts = append(amounts, o.Amount)
		}
	}
	return amounts
}

// requirePunished allows one output to be left, which is the hub's own balance.
func (s *scene) requirePunished(revoked *wire.MsgTx) {
	s.T.Helper()
	require.Len(s.T, s.unspent(revoked), 1)
	require.EqualValues(s.T, 1, s.meter.Breaches.Load())
}

func TestAnEvictedChannelIsGuardedAndTheLeaderBooksItsPenalty(t *testing.T) {
	s := newScene(t, rig.Options{})
	revoked, before := s.revoke(), s.hub.Wallet().Spendable
	s.cheat.Wire.Cut()
	s.Run()
	s.stopHub()
	require.NotEmpty(t, s.cheat.Far.Shard().Keys(keyspace.EvictedPeers))
	s.watch(2)
	require.EqualValues(t, 1, s.meter.Shards.Load())
	require.Empty(t, s.published)
	s.mine(revoked)
	s.watch(1)
	s.requirePunished(revoked)

	s.hub.Restart()
	s.Mine(10)
	gained := s.hub.Wallet().Spendable - before
	require.Greater(t, gained, rig.Capacity*99/100)
	require.Equal(t, op.ChannelClosed, s.cheat.Far.View().Status)
	var swept ln.Sat
	s.hub.Tamper(func(c *channel.Channel) { swept = max(swept, c.Progress().Swept) })
	require.Equal(t, gained, swept)

	s.led = true
	s.replicate()
	s.watch(0)
	require.Zero(t, s.meter.Shards.Load())
}

func TestEveryCandidateOfASpliceIsGuarded(t *testing.T) {
	for candidate := range 2 {
		s := newScene(t, rig.Options{})
		s.Chain.Hold(s.cheat.View().Funding)
		s.cheat.Request(-100_000, op.SpliceNow)
		s.Advance(time.Minute)
		bump := s.cheat.Call(&op.BumpSplice{Channel: s.cheat.Alias, FeeRate: 2 * s.Chain.FeeRate(), FeeLimit: 50_000})
		s.Advance(time.Minute)
		rig.Answer[op.Channel](s.World, bump)
		s.cheat.Agree(2)
		revoked := s.cheat.Commitments()[1+candidate]
		s.revoke()
		s.stopHub()
		splice, found := s.Chain.Lookup(revoked.Funding.Hash)
		require.True(t, found)
		s.Chain.Release(splice.Tx.TxIn[0].PreviousOutPoint)
		s.mine(splice.Tx)
		s.mine(revoked.Tx)
		s.watch(1)
		s.requirePunished(revoked.Tx)
	}
}

func TestHTLCsArePunishedWhetherLiveOrLongGone(t *testing.T) {
	s := newScene(t, rig.Options{})
	gone := []*rig.Payment{s.cheat.Hold(s.other, some), s.other.Hold(s.cheat, some+1_000_000)}
	s.cheat.Hold(s.other, some+2_000_000)
	s.Run()
	revoked := s.cheat.Commitments()[0].Tx
	for _, p := range gone {
		p.Settle()
		p.Succeeds()
	}
	s.revoke()
	s.stopHub()
	s.mine(revoked)
	require.Len(t, s.unspent(revoked), 5)
	s.watch(1)
	s.requirePunished(revoked)
}

// The machine starts only after the cheat's own node has had its commitment and its HTLC-timeout mined.
func TestASecondStageFromBeforeTheStartIsPunished(t *testing.T) {
	s := newScene(t, rig.Options{})
	held := s.cheat.Hold(s.other, some)
	s.Run()
	revoked, old := s.cheat.Commitments()[0].Tx, s.cheat.Backup()
	held.Settle()
	held.Succeeds()
	s.revoke()
	s.stopHub()
	s.mine(revoked)
	s.cheat.Restore(old)
	var second *wire.MsgTx
	for i := 0; second == nil; i++ {
		require.Less(t, i, 700, "the cheat must time its HTLC out")
		s.Mine(1)
		for n, out := range revoked.TxOut {
			if spenders := s.Chain.Spenders(wire.OutPoint{Hash: revoked.TxHash(), Index: uint32(n)}); ln.Sat(out.Value)/1000 == some.Sat()/1000 && len(spenders) > 0 {
				second = spenders[0].Tx
			}
		}
	}
	s.Mine(1)
	stage := wire.OutPoint{Hash: second.TxHash()}
	require.True(t, s.Chain.Output(stage).Unspent)
	s.watch(1)
	s.requirePunished(revoked)
	require.True(t, bolt3.PunishesDelayed(s.Chain.Spenders(stage)[0].Tx.TxIn[0].Witness))
}

func TestAPenaltyThatTheLeaderBeganIsFinished(t *testing.T) {
	s := newScene(t, rig.Options{})
	revoked := s.revoke()
	s.hub.Mute = true
	s.mine(revoked)
	s.Mine(3)
	s.stopHub()
	require.Len(t, s.unspent(revoked), 2)
	s.watch(1)
	s.requirePunished(revoked)
}

func TestAPenaltyThatBlocksPassOverPaysMoreFromItsOwnOutput(t *testing.T) {
	s := newScene(t, rig.Options{})
	revoked := s.revoke()
	s.stopHub()
	s.mine(revoked)
	s.watch(0)
	first := s.published[0]
	s.Chain.Hold(first.TxIn[0].PreviousOutPoint)
	for range 20 { // Leaders come and fail meanwhile, which must not reset the bid.
		s.last++
		s.Sim.Skip(time.Hour)
		s.watch(35)
	}
	s.watch(16)
	for i, tx := range s.published[1:] {
		require.Len(t, tx.TxIn, 1)
		require.LessOrEqual(t, tx.TxOut[0].Value, s.published[i].TxOut[0].Value)
	}
	require.Less(t, s.published[len(s.published)-1].TxOut[0].Value, first.TxOut[0].Value*9/10, "near the deadline")
}

func TestAReorgThatSwapsTheCommitmentIsFollowed(t *testing.T) {
	s := newScene(t, rig.Options{})
	first, second := s.revoke(), s.revoke()
	s.stopHub()
	s.mine(first)
	s.watch(0)
	require.NoError(t, s.Chain.Reorg(s.Now(), 1, second))
	s.watch(2)
	s.requirePunished(second)
}

func TestNothingIsPublishedForAnHonestCloseOrAnExpiredHTLC(t *testing.T) {
	s := newScene(t, rig.Options{})
	s.revoke()
	s.cheat.Hold(s.other, some)
	s.Run()
	honest := s.cheat.Commitments()[0].Tx
	s.stopHub()
	s.mine(honest)
	s.watch(700)
	require.Empty(t, s.published)
}

func TestSecretsThatArriveAfterTheCommitmentAreUsed(t *testing.T) {
	s := newScene(t, rig.Options{})
	s.replicate()
	old, revoked := s.rows, s.revoke()
	s.stopHub()
	s.rows = old
	s.mine(revoked)
	s.watch(3)
	require.Empty(t, s.published)
	s.replicate()
	s.Sim.Skip(time.Minute)
	s.watch(1)
	s.requirePunished(revoked)
}

// A shard that has met an undecodable row has one leader after another, and none reads a block.
func TestUndecodableRowsCostOnlyTheirOwnChannel(t *testing.T) {
	s := newScene(t, rig.Options{})
	revoked := s.revoke()
	s.stopHub()
	s.led = true
	for key := range s.rows {
		alias, isChannels := channel.AliasOfKey([]byte(key))
		if key != keyspace.BlockCursor && (!isChannels || alias != s.cheat.Far.Alias) {
			s.rows[key] = []byte{0xff}
		}
	}
	s.mine(revoked)
	s.Mine(breach.MaxLag)
	s.watch(1)
	s.requirePunished(revoked)
	require.EqualValues(t, 1, s.meter.Unreadable.Load())
}

func TestAChannelThatAMoveHasHalfCopiedRaisesAnAlarmOnlyInItsOwnShard(t *testing.T) {
	s := newScene(t, rig.Options{})
	alias := s.cheat.Far.Alias
	rig.Ask[op.Channel](s.hub, &op.Close{Channel: alias, Force: true})
	s.Mine(1)
	s.stopHub()
	var keys []string
	for key := range s.rows {
		if of, isChannels := channel.AliasOfKey([]byte(key)); isChannels && of == alias {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys[2:] {
		delete(s.rows, key)
	}
	s.founded = 2
	owner, _ := slot.NewDirectory(group.Shard(0), slot.Founding(s.founded)).OwnerOfID(alias)
	for _, s.shard = range []group.Index{group.Shard(0), group.Shard(1)} {
		s.restart()
		s.watch(1)
		require.Equal(t, s.shard == owner, s.meter.Unreadable.Load() == 1, "shard %d, and %d owns it", s.shard, owner)
	}
}

// The decoys have the channel's rows from before the revocation, so they name its funding and can punish nothing.
func TestOtherChannelsThatNameTheFundingHideNoCheat(t *testing.T) {
	s := newScene(t, rig.Options{})
	s.replicate()
	old, revoked := s.rows, s.revoke()
	s.stopHub()
	for key, value := range old {
		if alias, isChannels := channel.AliasOfKey([]byte(key)); isChannels && alias == s.cheat.Far.Alias {
			for _, decoy := range []ln.ShortID{alias - 1, alias + 1} {
				s.rows[string(binary.BigEndian.AppendUint64([]byte(keyspace.Channels), uint64(decoy)))+key[9:]] = value
			}
		}
	}
	s.mine(revoked)
	s.watch(1)
	s.requirePunished(revoked)
}

func TestAnUndecodableCursorStopsNoPenalty(t *testing.T) {
	s := newScene(t, rig.Options{})
	revoked := s.revoke()
	s.stopHub()
	s.rows[keyspace.BlockCursor] = []byte{0xff}
	s.mine(revoked)
	s.watch(1)
	s.requirePunished(revoked)
}

func TestABadBlockWithTheCursorAndTheHistoryCostsNoPenaltyOnTheBalance(t *testing.T) {
	s := newScene(t, rig.Options{})
	gone := s.cheat.Hold(s.other, some)
	s.Run()
	revoked := s.cheat.Commitments()[0].Tx
	gone.Settle()
	gone.Succeeds()
	s.revoke()
	s.stopHub()
	s.damage = syscall.EIO
	maps.DeleteFunc(s.rows, func(key string, _ []byte) bool { return key < "I" })
	s.mine(revoked)
	s.watch(1)
	require.Len(t, s.unspent(revoked), 2)
	require.True(t, slices.ContainsFunc(s.unspent(revoked), isOfSome), "the HTLC is left")
	require.EqualValues(t, 1, s.meter.Breaches.Load())
	require.EqualValues(t, 1, s.meter.Unreadable.Load())
}

func TestAHealthyShardCostsOneReadInManyBlocks(t *testing.T) {
	s := newScene(t, rig.Options{})
	s.led = true
	const blocks = 160
	for range blocks {
		s.Mine(1)
		s.replicate()
		s.watch(0)
		require.Zero(t, s.meter.Shards.Load())
	}
	require.LessOrEqual(t, s.reads, 2+blocks/blockcursor.StoreEvery)
}

func TestAShardThatIsCatchingUpIsLeftToItsLeader(t *testing.T) {
	s := newScene(t, rig.Options{})
	s.led = true
	var progress []grouptest.Store
	for range 10 {
		s.Mine(blockcursor.StoreEvery)
		s.replicate()
		progress = append(progress, s.rows)
	}
	for _, s.rows = range progress {
		s.step()
		require.Zero(t, s.meter.Shards.Load())
		s.Sim.Skip(breach.Grace / 2)
	}
}
