package main

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestACloseThatTheLastReleaseForcedCountsOnce(t *testing.T) {
	old := filepath.Join(releasesDir(t), "5e3de31", "spliced")
	t.Parallel()
	l := beginMixed(t, old, old)
	p := l.alice
	funding, err := wire.NewOutPointFromString(p.Channel(p.channelID).FundingOutpoint)
	require.NoError(t, err)
	l.Sim.Hold(*funding)
	p.Text("close", p.channelID)
	l.Until("the closing transaction is published", func() bool { return len(l.Mempool()) > 0 && p.Channel(p.channelID).ClosingTxid != "" })
	p.Text("close", p.channelID, "--force")
	p.Stop(syscall.SIGTERM)
	p.Program = ""
	clitest.Start(p.Machine)
	l.Mine(1, p.Machine)

	l.Until("the upgraded phone counts its money once", func() bool {
		b := clitest.Answer[pb.GetBalanceResponse](p.Machine, "balance")
		shown := b.Wallet.SpendableSat + b.Wallet.PendingSat + b.Wallet.ReservedSat + b.Wallet.AnchorReserveSat + (b.Channels.ClosingMsat+b.Channels.LocalMsat)/1000
		had := p.wallet + p.local/1000
		return had-10_000 < shown && shown <= had
	})
}
