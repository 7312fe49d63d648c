package main

import (
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (l *life) quoteEverything() {
	quote := clitest.Answer[pb.QuoteSpliceResponse](l.bob.Machine, "splice", "quote", "out", l.bob.channelID, "all")
	require.InDelta(l, l.bob.Channel(l.bob.channelID).SpendableMsat/1000, -quote.LocalChangeSat, 1)
}

func (l *life) emptyWallet() {
	bob, address := l.bob.Machine, l.alice.Text("address")
	sent := clitest.Answer[pb.WithdrawResponse](bob, "withdraw", address, "50000sat")
	l.bob.wallet -= 50_000 + l.Broadcast(sent.Txid)
	l.bob.wallet -= l.Broadcast(clitest.Answer[pb.BumpTransactionResponse](bob, "bump", sent.Txid, "--sat-per-vbyte", "40").Txid)

	rest := clitest.Answer[pb.WithdrawResponse](bob, "withdraw", address, "all")
	require.Equal(l, l.bob.wallet, rest.AmountSat+l.Broadcast(rest.Txid))
	var held int64
	for _, tx := range clitest.Answer[pb.ListTransactionsResponse](bob, "transactions").Transactions {
		held += tx.ReceivedSat - tx.SpentSat
		require.Equal(l, tx.BlockHeight == 0, tx.ConfirmedAt == nil)
	}
	require.Zero(l, held)
	l.alice.wallet, l.bob.wallet = l.alice.wallet+50_000+rest.AmountSat, 0
	l.confirm()

	stream := l.follow(l.alice.Machine, &pb.SubscribeEventsRequest{FromStart: true})
	defer stream.Close()
	for found := false; !found; {
		require.True(l, stream.Receive(), stream.Err())
		found = slices.ContainsFunc(stream.Msg().Events, func(e *pb.Event) bool {
			d := e.GetDeposit()
			return d.GetOutpoint() == rest.Txid+":0" && d.Address == strings.TrimSpace(address) && d.AmountSat == rest.AmountSat
		})
	}
}
