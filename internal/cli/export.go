package cli

import (
	"context"
	"encoding/csv"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) exportCommand() *cobra.Command {
	c := command("export", "Print every payment, splice and fee as CSV, and reconcile them with the balances")
	c.RunE = func(c *cobra.Command, _ []string) error {
		books, err := a.readBooks(c.Context())
		if err != nil {
			return err
		}
		if a.json {
			return writeJSON(a.stdout, books)
		}
		if err := a.writeCSV(books.Entries); err != nil {
			return err
		}
		p := newPage(a.stderr)
		showReconciliation(p, books.Reconciliation)
		return p.flush()
	}
	return c
}

// readBooks returns the whole stream as one message, oldest entry first.
func (a *app) readBooks(ctx context.Context) (*pb.ExportBooksResponse, error) {
	client, err := a.client()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, a.timeout)
	defer cancel()
	stream, err := client.ExportBooks(ctx, &pb.ExportBooksRequest{})
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	books := &pb.ExportBooksResponse{}
	for stream.Receive() {
		books.Entries, books.Reconciliation = append(books.Entries, stream.Msg().Entries...), stream.Msg().Reconciliation
	}
	slices.SortStableFunc(books.Entries, func(a, b *pb.Entry) int { return a.At.AsTime().Compare(b.At.AsTime()) })
	return books, stream.Err()
}

// writeCSV prints no text of a user's or a peer's, so a spreadsheet finds no formula in it.
func (a *app) writeCSV(entries []*pb.Entry) error {
	rows := [][]string{{
		"time", "kind", "channel", "reference", "wallet_msat", "channels_msat", "amount_msat", "fee_msat",
		"peer_change_sat", "forwards", "forwarded_msat",
	}}
	for _, e := range entries {
		var row []string
		for _, value := range []any{
			e.At, e.Kind, e.Channel, e.Reference, e.WalletMsat, e.ChannelsMsat, e.AmountMsat, e.FeeMsat,
			e.PeerChangeSat, e.Forwards, e.ForwardedMsat,
		} {
			row = append(row, cell(value))
		}
		rows = append(rows, row)
	}
	return csv.NewWriter(a.stdout).WriteAll(rows)
}

func showReconciliation(p *page, r *pb.Reconciliation) {
	p.row(fmt.Sprint("AT BLOCK ", r.BlockHeight), "BALANCE", "SUM OF ENTRIES", "DIFFERENCE")
	p.row("wallet", msat(r.WalletMsat), msat(r.WalletMsat-r.WalletDifferenceMsat), msat(r.WalletDifferenceMsat))
	p.row("channels", msat(r.ChannelsMsat), msat(r.ChannelsMsat-r.ChannelsDifferenceMsat), msat(r.ChannelsDifferenceMsat))
	if r.WalletDifferenceMsat != 0 || r.ChannelsDifferenceMsat != 0 {
		p.gap()
		p.row("Not reconciled. Money that moved during the export causes this; the next export has those entries.")
	}
}
