package onchain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// kept returns the blob that a node gives back to its peer.
func (w *town) kept(x *rig.Wire, keeper *rig.Node) (blob []byte) {
	x.Sent = nil
	x.Reconnect()
	w.Run()
	for _, m := range rig.Sent[*lnwire.PeerStorageRetrieval](x.From(keeper)) {
		blob = m.Blob
	}
	return blob
}

func TestABlobPastTheQuotaIsStoredAtTheNextBlock(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	for i := range byte(10) {
		w.payee.Out.Inject(&lnwire.PeerStorage{Blob: slices.Repeat([]byte{i}, 60_000)})
	}
	w.Run()
	w.payee.Wire.Cut()
	w.Mine(1)
	require.Equal(t, byte(9), w.kept(w.payee.Wire, w.hub)[0])
}

func TestALargeFirstBackupIsHeldOnceItsChannelsAreFunded(t *testing.T) {
	t.Parallel()
	for name, mishap := range map[string]func(l *rig.Lane){
		"its sender does not repeat it": func(l *rig.Lane) { rig.Replace(l, func(*lnwire.PeerStorage) []lnwire.Message { return nil }) },
		"its keeper has dropped it":     nil,
	} {
		t.Run(name, func(t *testing.T) {
			w := newPhoneTown(t)
			shop := w.Node("shop", rig.Options{Alone: true})
			w.Fund([]*rig.Node{shop}, 10*rig.Capacity)
			x := w.Connect(shop, w.hub)
			rig.Ask[op.Done](shop, &op.Connect{Peer: w.hub.ID, Addrs: []string{"hub"}})
			if mishap == nil {
				rig.Replace(x.From(shop), func(*lnwire.PeerStorage) []lnwire.Message { return nil })
			}
			shop.Call(&op.Open{Key: w.Key(), Channels: slices.Repeat([]op.NewChannel{{Peer: w.hub.ID, Capacity: rig.Capacity}}, 8)})
			w.Run()
			w.Mine(1)
			x.From(shop).Release()
			w.Mine(1)
			if mishap != nil {
				mishap(x.From(shop))
			}
			w.Mine(4)
			require.Greater(t, len(w.kept(x, w.hub)), 1024)
		})
	}
}

func TestAChannelThatIsClosingGetsItsFirstBackup(t *testing.T) {
	t.Parallel()
	w := newTownOf(t, rig.Options{Features: withoutStorage()})
	w.forceClose(w.payee.Far)
	w.Mine(5)
	w.payee.Features = lnwire.Offered()
	w.kept(w.payee.Wire, w.payee.Node)
	require.NotEmpty(t, w.kept(w.payee.Wire, w.payee.Node))
}

func TestAPeerThatDropsOurFirstErrorIsAskedAgain(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]func(w *town, old rig.Disk){
		"the seed": func(w *town, _ rig.Disk) { w.hub.RestoreSeed(1) },
		"an old disk that is told to close": func(w *town, old rig.Disk) {
			w.hub.Restore(old)
			w.forceClose(w.payee.Far)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTownWith(t, rig.Options{Alone: true}, rig.Options{Features: rig.Standard()})
			funding, old := w.payee.View().Funding, w.hub.Backup()
			w.payee.Far.Pay(w.payee, 1000).Succeeds()
			restore(w, old)
			w.payee.Wire.Connect()
			w.payee.Far.Out.Hold()
			w.Run()
			w.payee.Far.Out.Take()
			w.payee.Far.Out.Release()
			w.Advance(5 * time.Second)
			require.NotEmpty(t, published(w.payee.Node, funding))
		})
	}
}

func TestARestartForgetsNoChannelThatAPeerHasYetToClose(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	w.hub.Mute = true
	w.payee.RestoreSeed(1)
	w.dialHub(w.payee)
	w.Heal()
	w.payee.Crash()
	w.Advance(time.Minute)
	require.Equal(t, op.DoubtOpen, w.doubts(w.payee.Node))

	// The hub has no such channel any more.
	rig.Replace(w.payee.Far.Out, func(*lnwire.ChannelReestablish) []lnwire.Message { return nil })
	w.payee.Wire.Connect()
	w.Advance(5 * time.Second)
	require.Zero(t, w.doubts(w.payee.Node))
}

func TestARestoredPhoneTellsItsPeersBalanceFromAnHTLC(t *testing.T) {
	t.Parallel()
	// lost has a phone lose a channel whose close has one output besides its own.
	lost := func(t *testing.T, hub lnwire.Features, push, inFlight ln.Sat) (*town, *rig.Node) {
		w := newTownWith(t, rig.Options{Features: hub}, rig.Options{})
		phone := w.Node("phone", rig.Options{Alone: true})
		w.Fund([]*rig.Node{phone}, 2*rig.Capacity)
		e := w.Open(phone, rig.Capacity, push.Msat(), w.hub)[0]
		if inFlight > 0 {
			e.Hold(e.Far, inFlight.Msat())
			w.Run()
		}
		phone.RestoreSeed(1)
		w.dialHub(e)
		w.Heal()
		w.Mine(4)
		return w, phone
	}
	t.Run("a spliced peer says that it is an HTLC", func(t *testing.T) {
		w, phone := lost(t, nil, 0, stake)
		require.Equal(t, op.DoubtHTLCs, w.doubts(phone))
	})
	t.Run("or that it is none", func(t *testing.T) {
		w, phone := lost(t, nil, stake, 0)
		require.Zero(t, w.doubts(phone))
	})
	t.Run("any other leaves a doubt until it is spent", func(t *testing.T) {
		w, phone := lost(t, rig.Standard().Offer(lnwire.ProvideStorage), stake, 0)
		phone.Crash()
		w.Run()
		require.Equal(t, op.DoubtOutput, w.doubts(phone))
		w.Mine(delay + 5)
		require.Zero(t, w.doubts(phone))
	})
}

func TestASoundDiskRaisesNoAlarmForWhatOnlyLooksLikeAClose(t *testing.T) {
	t.Parallel()
	// A real close of a channel that nobody vouches for has the same shape.
	w := newPhoneTown(t)
	old := w.payee.Backup()
	e := w.Open(w.hub, rig.Capacity, stake.Msat(), w.payee.Node)[0]
	e.Hold(e.Far, stake.Msat())
	w.Run()
	w.payee.Restore(old)
	w.forceClose(e)
	w.Mine(1)
	require.Empty(t, recovered(w.payee.Node)[0].Alarm)
	require.Zero(t, w.doubts(w.payee.Node))
	w.Heal()
	require.Contains(t, recovered(w.payee.Node)[0].Alarm, " sat in HTLCs", "once its backup has come")
}

func TestARestartedPhoneClosesForAHubThatHasLostASplice(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{Alone: true})
	old := w.hub.Backup()
	w.spliceIn(op.SpliceAuto)
	w.Mine(5)
	w.hub.Restore(old)
	w.payee.Crash()
	w.Run()
	w.Heal()
	require.NotEmpty(t, published(w.payee.Node, w.payee.View().Funding))
}
