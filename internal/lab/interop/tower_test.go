package interop

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/keeper/keepertest"
	"harborlane.example/spliced/internal/protocol/channel"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// The phone is off from before the cheat until its tower has swept. The tower is restarted on the way.
func TestBtcdTower(t *testing.T) {
	const stake, added = 100_000, 200_000
	b := onBtcd(t, "10", 0)
	cookie := filepath.Join(b.Root, "cookie")
	require.NoError(t, os.WriteFile(cookie, []byte(b.Server.User+":"+b.Server.Password), 0o600))
	tower := keepertest.New(t, "tower", "--chain-url", b.Server.URL, "--chain-cookie", cookie, "--fees", "10").Start()
	phone := b.InitNode("phone", 1, "--tower", tower.Address, "--tower-token", tower.Token)[0]
	b.phones = append(b.phones, phone)
	clitest.Start(phone)
	b.connect(phone)
	b.open(1)
	id := channelsOf(phone)[0].ChannelId
	guarded := func() bool { return phone.Channel(id).Guard == pb.GuardStatus_GUARD_STATUS_GUARDED }
	b.Until("the channel is guarded", guarded)
	require.Contains(t, phone.Text("channels"), "guarded")

	b.hub.Text("splice", "in", id, sat(added), "--mode", "now")
	candidate := b.hub.LastSplice(pb.SpliceStatus_SPLICE_STATUS_PENDING).Txid
	b.Broadcast(candidate)
	preimage := b.hold(b.hub, phone, stake)
	b.hub.Kill()
	data, backup := filepath.Join(b.hub.Dir, "data"), filepath.Join(b.Root, "backup")
	require.NoError(t, os.Rename(data, backup))
	require.NoError(t, os.CopyFS(data, os.DirFS(backup)))
	clitest.Start(b.hub)
	b.connect(phone)
	tower.Stop() // With a claim it would take the HTLC first, and there would be no second stage to punish.
	phone.Text("invoice", "settle", preimage)
	b.Until("the payment has left the commitments", func() bool { return phone.Channel(id).Htlcs == 0 })
	phone.Kill()
	tower.Start()
	clitest.Start(phone) // A run is guarded only once the tower has answered, and so has the last secret.
	b.Until("the tower has answered", guarded)
	phone.Kill()

	b.hub.Kill()
	require.NoError(t, os.RemoveAll(data))
	require.NoError(t, os.Rename(backup, data))
	b.hub.LoseMark()
	clitest.Start(b.hub)
	b.Mine(1, b.hub)
	height := b.Height()
	b.hub.Text("close", id, "--force", "--accept-risk")
	b.Until("the revoked commitment is published", func() bool { return len(b.Mempool()) > 0 })
	for !slices.Contains(spends(b.minedSince(height)), "HTLC-timeout") {
		require.Less(t, b.Height(), height+1000)
		b.Mine(50, b.hub)
	}
	b.hub.Kill()
	cheats := b.minedSince(height)
	require.Equal(t, candidate, cheats[0].TxIn[0].PreviousOutPoint.Hash.String())

	tower.Stop()
	b.Mine(int(bolt3.TowerDelay(channel.PhoneDelay)))
	tower.Start()
	b.Until("both penalties are published", func() bool { return len(b.Mempool()) == 2 })
	b.Mine(1)
	var rescued int64
	for _, tx := range b.minedSince(b.Height() - 1) {
		require.True(t, slices.ContainsFunc(cheats, func(cheat *wire.MsgTx) bool { return cheat.TxHash() == tx.TxIn[0].PreviousOutPoint.Hash }))
		require.InEpsilon(t, usualRate, float64(b.Fee(tx))/float64(vsize(tx)), 0.05)
		rescued += tx.TxOut[0].Value
	}
	require.InDelta(t, capacity/2+added, rescued, chainCosts)

	clitest.Start(phone)
	b.awaitClosed(id, phone)
	require.InDelta(t, capacity+added, walletOf(phone), 2*chainCosts)
}
