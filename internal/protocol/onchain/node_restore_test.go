package onchain_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func (w *town) doubts(n *rig.Node) op.Doubts {
	var sum op.Totals
	for _, g := range n.Groups[1:] {
		call := g.Call(&op.GetTotals{})
		w.Sim.Run()
		sum.Add(rig.Answer[op.Totals](w.World, call))
	}
	return sum.Doubts
}

// recovered lists a node's stand-ins.
func recovered(n *rig.Node) []op.Channel {
	return slices.DeleteFunc(n.Channels(), func(c op.Channel) bool { return c.CloseReason != "recovered from the seed" })
}

// busyTown has spliced the payee's channel, and paid stake through both.
func busyTown(t *testing.T, hub, phone rig.Options) *town {
	phone.Alone = true
	w := newTownWith(t, hub, phone)
	w.spliceIn(op.SpliceAuto)
	w.Mine(3)
	w.payer.Pay(w.payee, stake.Msat()).Succeeds()
	return w
}

func (w *town) phones() []*rig.End { return []*rig.End{w.payer, w.payee} }

// closeUnheard has an end publish its commitment while it is cut off.
func (w *town) closeUnheard(e *rig.End) {
	e.Wire.Cut()
	w.forceClose(e)
}

func TestHubWithOnlyItsSeed(t *testing.T) {
	t.Parallel()
	stories := map[string]func(w *town){
		"its phones dial in, close, and leave": func(w *town) {
			w.hub.RestoreSeed(1)
			w.payer.Crash() // so that it doubts its own disk too
			w.Heal()
			for _, e := range w.phones() {
				e.Wire.Cut()
			}
			w.hub.Crash()
		},
		"its phones closed long before": func(w *town) {
			for _, e := range w.phones() {
				w.closeUnheard(e)
			}
			w.hub.Stop()
			w.Mine(delay + 120)
			w.hub.RestoreSeed(1)
			w.Heal()
		},
		"it closed both itself": func(w *town) {
			for _, e := range w.phones() {
				w.closeUnheard(e.Far)
			}
			w.Mine(120) // until the phones have archived them
			w.hub.RestoreSeed(1)
			w.Heal()
		},
	}
	for name, story := range stories {
		for _, hub := range []rig.Options{{}, {Alone: true}, {KeysByPeer: true}} {
			t.Run(fmt.Sprintf("%s, alone %v, old keys %v", name, hub.Alone, hub.KeysByPeer), func(t *testing.T) {
				t.Parallel()
				w := busyTown(t, hub, rig.Options{})
				story(w)
				w.Mine(1)
				found := recovered(w.hub)
				require.Len(t, found, 2)
				for _, e := range w.phones() {
					i := slices.IndexFunc(found, func(c op.Channel) bool { return c.Peer == e.ID && c.ID == e.On.ID })
					require.NotEqual(t, -1, i, "%s's channel is listed as that: %+v", e.Name, found)
					require.Equal(t, op.ChannelForceClosing, found[i].Status)
				}
				w.balance(gains{payer: -stake, payee: stake})
				require.Equal(t, op.DoubtPeers, w.doubts(w.hub))

				w.Mine(100)
				w.Heal()
				for _, g := range w.hub.Groups[1:] {
					require.Empty(t, g.Keys("c"), "a recovery ends")
				}
				require.Len(t, w.hub.Channels(), 2)
			})
		}
	}
}

func TestHubFindsTheClosesOfPhonesThatNeverReturn(t *testing.T) {
	t.Parallel()
	w := busyTown(t, rig.Options{}, rig.Options{})
	w.hub.Stop()
	w.closeUnheard(w.payer)
	w.Mine(20)
	w.hub.RestoreSeed(1)
	w.Mine(5)
	w.closeUnheard(w.payee)
	w.balance(gains{payer: -stake, payee: stake})
	require.Len(t, recovered(w.hub), 2)
	for _, g := range w.hub.Groups[1:] {
		call := g.Call(&op.ListPeers{})
		w.Run()
		require.Empty(t, rig.Answer[op.Peers](w.World, call).Peers)
	}
}

func TestHubFindsTheClosesOfPhonesThatKeepNoBackup(t *testing.T) {
	t.Parallel()
	old := rig.Options{KeysByPeer: true, Features: withoutStorage()}
	w := busyTown(t, rig.Options{KeysByPeer: true}, old)
	w.hub.Stop()
	w.closeUnheard(w.payer)
	w.Mine(20)
	w.hub.RestoreSeed(1)
	w.Heal()
	w.payee.Wire.Cut()
	w.hub.Crash()
	w.balance(gains{payer: -stake, payee: stake})
	var peers []ln.NodeID
	for _, c := range recovered(w.hub) {
		peers = append(peers, c.Peer)
	}
	require.ElementsMatch(t, []ln.NodeID{w.payer.ID, w.payee.ID}, peers)
}

func withoutStorage() lnwire.Features { return lnwire.Offered().Without(lnwire.ProvideStorage) }

func TestPhoneRestoredAfterItsOwnClose(t *testing.T) {
	t.Parallel()
	for name, blocks := range map[string]int{"in the mempool": 0, "mined": 2, "forgotten by the hub": 150, "ripe": delay - 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := busyTown(t, rig.Options{}, rig.Options{})
			w.closeUnheard(w.payee)
			w.Mine(blocks)
			w.hub.Mute = blocks == 0
			w.payee.RestoreSeed(1)
			w.hub.Crash()
			w.Run()
			require.Equal(t, op.DoubtPeers, w.doubts(w.payee.Node))
			w.dialHub(w.payee)
			require.Equal(t, op.DoubtBackup, w.doubts(w.payee.Node))
			w.Heal()
			if blocks == 0 {
				require.Equal(t, op.DoubtOpen, w.doubts(w.payee.Node))
			}
			w.Mine(1)
			w.hub.Mute = false
			require.Zero(t, w.doubts(w.payee.Node))
			require.InDelta(t, int64(rig.Half+spliced+stake), int64(recovered(w.payee.Node)[0].Recovering), 1000)
			w.payee.Crash()
			w.balance(gains{payer: -stake, payee: stake})
			w.exported(w.payee)
		})
	}
}

func TestARestoredPhoneDoubtsUntilEachLostChannelHasClosed(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	w.closeUnheard(w.Open(w.payee.Node, rig.Capacity/2, 0, w.hub)[0])
	w.Mine(5)
	w.hub.Mute = true
	w.payee.RestoreSeed(1)
	w.dialHub(w.payee)
	w.Heal()
	require.Len(t, recovered(w.payee.Node), 1)
	require.Equal(t, op.DoubtOpen, w.doubts(w.payee.Node))
	w.hub.Mute = false
	w.balance(gains{})
	w.Mine(110)
	require.Zero(t, w.doubts(w.payee.Node))
}

func TestPhoneRestoredAfterItsHTLCTransaction(t *testing.T) {
	t.Parallel()
	for name, blocks := range map[string]int{"in the mempool": 0, "mined": 5} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := busyTown(t, rig.Options{}, rig.Options{})
			p, _ := w.hold(stake)
			w.payee.Wire.Cut()
			p.Settle()
			w.forceClose(w.payee)
			w.Mine(1 + blocks)
			w.payee.RestoreSeed(1)
			w.Heal()
			w.balance(gains{payer: -2 * stake, payee: 2 * stake})
		})
	}
}

func TestRestoredPhoneSaysWhatItCannotFind(t *testing.T) {
	t.Parallel()
	t.Run("its own close, with a hub that keeps no backup", func(t *testing.T) {
		w := newTownWith(t, rig.Options{Features: withoutStorage()}, rig.Options{Alone: true})
		w.closeUnheard(w.payee)
		w.Mine(5)
		w.payee.RestoreSeed(1)
		w.dialHub(w.payee)
		w.Heal()
		require.Empty(t, w.payee.Channels())
		require.Equal(t, op.DoubtBackup, w.doubts(w.payee.Node))
	})
	t.Run("an HTLC", func(t *testing.T) {
		w := newPhoneTown(t)
		w.hold(stake)
		w.payee.RestoreSeed(1)
		w.dialHub(w.payee)
		w.Heal()
		w.Mine(1)
		require.Contains(t, w.payee.Channels()[0].Alarm, " sat in HTLCs")
		require.Equal(t, op.DoubtHTLCs, w.doubts(w.payee.Node))
		w.Mine(110)
		w.payee.Crash()
		w.Heal()
		require.Equal(t, op.DoubtHTLCs, w.doubts(w.payee.Node), "even once the channel is archived")
	})
}

// A backup that was written from the disk alone would lose the first channel here.
func TestANewChannelAfterARestoreKeepsTheOldBackupAndHasNewSecrets(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	var points []any
	for range 2 {
		e := w.Open(w.payee.Node, rig.Capacity/2, 0, w.hub)[0]
		e.Wire.Reconnect()
		w.Run()
		for _, m := range rig.Sent[*lnwire.ChannelReestablish](e.Out) {
			if m.ID == e.On.ID {
				points = append(points, m.MyCurrentPoint)
			}
		}
		w.closeUnheard(e)
		w.Mine(3)
		w.payee.RestoreSeed(1)
		w.Heal()
		w.Mine(6)
	}
	require.NotEqual(t, points[0], points[1])
	w.balance(gains{})
}

func TestAChannelThatIsOlderThanPeerStorageGetsABackup(t *testing.T) {
	t.Parallel()
	old := rig.Options{KeysByPeer: true, Features: withoutStorage()}
	w := busyTown(t, old, old)
	w.closeUnheard(w.payee)
	w.hub.Features, w.payee.Features = lnwire.Offered(), lnwire.Offered()
	w.Heal()
	w.Mine(5)
	w.payee.RestoreSeed(1)
	w.Heal()
	w.balance(gains{payer: -stake, payee: stake})
}

func TestAnOldDiskFindsItsOwnCloseOfAYoungerChannel(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	old := w.payee.Backup()
	w.closeUnheard(w.Open(w.payee.Node, rig.Capacity/2, 0, w.hub)[0])
	w.Mine(5)
	w.payee.Restore(old)
	w.Heal()
	w.balance(gains{})
	w.payee.Agree(0)
}

func TestAnEarlierRestoreHeightIsSearchedToo(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	w.closeUnheard(w.payee)
	w.Mine(5)
	w.payee.RestoreSeed(w.height())
	w.Heal()
	require.Empty(t, w.payee.Channels())
	w.payee.SetBirth(1)
	w.payee.Crash()
	w.Run()
	require.Equal(t, rig.Half, recovered(w.payee.Node)[0].Recovering)
}

func TestARecoveryFollowsAReorgToTheOtherCommitment(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	theirs := w.payee.Far.Commitments()[0].Tx
	w.closeUnheard(w.payee)
	w.Mine(1)
	w.payee.RestoreSeed(1)
	w.Heal()
	ours := recovered(w.payee.Node)[0].ClosingTx
	require.NoError(t, w.Chain.Reorg(w.Now(), 1, theirs))
	w.balance(gains{})
	w.Mine(110)
	require.Len(t, w.payee.Channels(), 1)
	require.Equal(t, theirs.TxHash(), w.payee.Channels()[0].ClosingTx, "and not %v", ours)
	require.Empty(t, w.payee.Shard().Keys("c"))
	require.Empty(t, w.payee.Shard().Keys("U"))
}

func TestAStrangerCostsARestoredHubOneRecord(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	w.hub.RestoreSeed(1)
	stranger := w.Node("stranger", rig.Options{})
	x, shard := w.Connect(stranger, w.hub), w.hub.ShardOf(stranger.ID[:])
	w.Run()
	before := len(shard.Keys(""))
	for i := range 50 {
		x.Reconnect()
		x.From(stranger).Inject(
			&lnwire.PeerStorageRetrieval{Blob: make([]byte, i)}, &lnwire.PeerStorage{Blob: []byte("keep this")},
			&lnwire.ChannelReestablish{On: lnwire.On{ID: ln.ChannelID{byte(i)}}, NextCommitment: 5})
		w.Run()
	}
	require.Len(t, shard.Keys(""), before+1)
	require.Empty(t, w.hub.Channels())
}

func TestABackupIsSentOnceAndNotWithPayments(t *testing.T) {
	t.Parallel()
	w := busyTown(t, rig.Options{}, rig.Options{})
	w.payee.Wire.Reconnect()
	w.Run()
	w.payer.Pay(w.payee, 1000).Succeeds()
	for _, lane := range []*rig.Lane{w.payee.Out, w.payee.Far.Out} {
		require.Empty(t, rig.Sent[*lnwire.PeerStorage](lane))
		require.Len(t, rig.Sent[*lnwire.PeerStorageRetrieval](lane), 1)
	}
}

func TestWhatIsKeptForAPeerIsBounded(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	returned := func(x *rig.Wire) (blob []byte) {
		x.Sent = nil
		x.Reconnect()
		w.Run()
		for _, m := range rig.Sent[*lnwire.PeerStorageRetrieval](x.From(w.hub)) {
			blob = m.Blob
		}
		return blob
	}
	for i := range byte(10) {
		w.payee.Out.Inject(&lnwire.PeerStorage{Blob: slices.Repeat([]byte{i}, 60_000)})
	}
	w.Run()
	w.payee.Out.Hold()
	require.Equal(t, slices.Repeat([]byte{9}, 60_000), returned(w.payee.Wire), "the newest waits in memory")
	w.payee.Out.Hold()
	w.hub.Crash()
	require.Equal(t, slices.Repeat([]byte{3}, 60_000), returned(w.payee.Wire), "256 KiB a block are stored")

	stranger := w.Node("stranger", rig.Options{})
	w.Fund([]*rig.Node{stranger}, rig.Coin)
	x := w.Connect(stranger, w.hub)
	stranger.Mute = true
	stranger.Call(&op.Open{Key: w.Key(), Channels: []op.NewChannel{{Peer: w.hub.ID, Capacity: rig.Capacity}}})
	w.Run()
	x.From(stranger).Inject(&lnwire.PeerStorage{Blob: make([]byte, 1025)})
	w.Run()
	require.InDelta(t, 200, len(returned(x)), 50, "a channel that is not funded buys little room")
	x.Cut()
	w.payee.Wire.Cut()
	w.Mine(2020)
	require.Empty(t, returned(x), "and none once it is forgotten")
}

func TestAnOldDiskDoesNotRevokeItsOwnUnminedClose(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	old := w.payee.Backup()
	w.closeUnheard(w.payee)
	w.payee.Restore(old)
	w.Run()
	w.Heal()
	require.NotNil(t, w.payer.Pay(w.payee, stake.Msat()).Failure())
	require.Empty(t, rig.Sent[*lnwire.RevokeAndAck](w.payee.Out))
	w.balance(gains{})
}

func TestTheLastBlobIsReturnedWhateverItsSize(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	x := w.payee.Wire
	for i, size := range []int{100, 200, 5000, 6000, 300} {
		blob := slices.Repeat([]byte{byte(i)}, size)
		w.payee.Out.Inject(&lnwire.PeerStorage{Blob: blob})
		w.Run()
		if i%2 == 1 {
			w.hub.Crash()
			w.Run()
		}
		x.Sent = nil
		x.Reconnect()
		w.payee.Out.Hold() // or the phone would put its own back
		w.Run()
		require.Equal(t, blob, rig.Sent[*lnwire.PeerStorageRetrieval](x.From(w.hub))[0].Blob)
		w.payee.Out.Release()
		w.Run()
	}
}
