package books_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// A node of one machine always looks for lost channels, and so does any that is given a restore height.
// The close of a channel that it knows pays the very keys that it looks for.
func TestTheSearchForLostChannelsLeavesAKnownOneAlone(t *testing.T) {
	searchFromTheStart := func(phone *rig.End) {
		phone.SetBirth(1)
		phone.Crash()
	}
	for name, c := range map[string]struct {
		alone bool
		// mined runs when the close has one confirmation.
		mined func(phone *rig.End)
	}{
		"as the block comes":  {true, func(*rig.End) {}},
		"across a restart":    {true, func(phone *rig.End) { phone.Crash() }},
		"in a second reading": {true, searchFromTheStart},
		"in a later search":   {false, searchFromTheStart},
	} {
		for _, byPeer := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, old keys %v", name, byPeer), func(t *testing.T) {
				h := &harbor{World: rig.New(t, 1)}
				h.hub = h.Node("hub", rig.Options{Hub: true, Shards: 3})
				h.Fund([]*rig.Node{h.hub}, 2*rig.Capacity, rig.Coin)
				phone := h.Open(h.hub, rig.Capacity, rig.Half.Msat(), h.Node("phone", rig.Options{Alone: c.alone, KeysByPeer: byPeer}))[0].Far
				h.phones = []*rig.End{phone}
				// A channel that it lacks, as after a crash in an opening, has it look out for this peer's closes.
				rig.Ask[op.Done](phone.Node, &op.Connect{Peer: h.hub.ID, Addrs: []string{"hub"}})
				phone.Far.Out.Inject(&lnwire.ChannelReestablish{On: lnwire.On{ID: ln.ChannelID{1}}, NextCommitment: 1, MyCurrentPoint: h.hub.ID})
				h.Run()
				before := h.export(phone.Node).by[ledger.Deposit]

				phone.Wire.Cut()
				phone.Broadcast = nil
				rig.Ask[op.Channel](h.hub, &op.Close{Channel: phone.Far.Alias, Force: true})
				h.mine(1)
				c.mined(phone)
				h.Run()
				require.NotEmpty(t, phone.Shard().Keys("N"), "a search is under way")
				h.mine(5)
				for _, tx := range phone.Broadcast {
					require.Equal(t, phone.Broadcast[0].TxHash(), tx.TxHash(), "two sweeps compete")
				}
				after := h.export(phone.Node)
				require.Equal(t, before, after.by[ledger.Deposit])
				require.InDelta(t, int64(rig.Half), int64(after.by[ledger.Sweep].Wallet.Sat()), 2000)
				require.Len(t, phone.Channels(), 1)
				require.NotContains(t, phone.Log.String(), "found money")
			})
		}
	}
}
