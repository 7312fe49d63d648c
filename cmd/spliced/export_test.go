package main

import (
	"encoding/csv"
	"strconv"
	"strings"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// export adds up each node's CSV as a spreadsheet would, and holds the sums to the test's own books.
func (l *life) export() {
	for m, wallet := range map[*clitest.Machine]int64{l.anyHub(): l.hubWallet, l.alice.Machine: l.alice.wallet, l.bob.Machine: l.bob.wallet} {
		printed := m.Try("export")
		rows, err := csv.NewReader(strings.NewReader(printed.Stdout)).ReadAll()
		require.NoError(l, err)
		require.NotEmpty(l, rows, printed.Stderr)
		sums := map[string]int64{}
		for _, row := range rows[1:] {
			for i, column := range rows[0] {
				n, _ := strconv.ParseInt(row[i], 10, 64)
				sums[column] += n
			}
		}
		require.Equal(l, []int64{wallet * 1000, 0, wallet * 1000}, []int64{sums["wallet_msat"], sums["channels_msat"], sums["amount_msat"] - sums["fee_msat"]}, printed.Stdout)
		require.NotContains(l, printed.Stderr, "Not reconciled")
	}

	var forwards, earned int64
	books := clitest.Answer[pb.ExportBooksResponse](l.anyHub(), "export")
	for _, e := range books.Entries {
		if e.Kind == pb.EntryKind_ENTRY_KIND_FORWARDING {
			forwards, earned = forwards+e.Forwards, earned+e.AmountMsat
		}
	}
	require.Equal(l, l.hubWallet*1000, books.Reconciliation.WalletMsat)
	require.Equal(l, []int64{l.forwards, l.earned}, []int64{forwards, earned}, "a machine lost its disk in between")
}
