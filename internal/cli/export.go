package cli

import (
	"context"
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) exportCommand() *cobra.Command {
	c := command("export", "Print every payment, splice and fee as CSV, and reconcile them with the balances")
	request := &pb.ExportBooksRequest{}
	addSpanFlags(c, &request.From, &request.Until)
	c.RunE = func(c *cobra.Command, _ []string) error {
		books, err := a.readBooks(c.Context(), request)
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
		if request.From != nil || request.Until != nil {
			showSpan(p, books.Reconciliation)
		}
		showReconciliation(p, books.Reconciliation)
		return p.flush()
	}
	return c
}

// readBooks returns the whole stream as one message, oldest entry first.
func (a *app) readBooks(ctx context.Context, request *pb.ExportBooksRequest) (*pb.ExportBooksResponse, error) {
	client, err := a.client()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, a.timeout)
	defer cancel()
	stream, err := client.ExportBooks(ctx, request)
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

// asText puts an apostrophe where a spreadsheet may begin a cell in a user's text, unless a letter or digit is there, or it could
// take the cell for a formula. Many split at semicolons and tabs too, and then heed no quotes.
func asText(s string) string {
	var out strings.Builder
	begins := true
	for _, r := range s {
		if begins && !unicode.IsLetter(r) && !unicode.IsDigit(r) {
			out.WriteByte('\'')
		}
		out.WriteRune(r)
		begins = strings.ContainsRune(";\t\r\n", r)
	}
	return out.String()
}

func (a *app) writeCSV(entries []*pb.Entry) error {
	rows := [][]string{{
		"time", "kind", "channel", "reference", "wallet_msat", "channels_msat", "amount_msat", "fee_msat",
		"peer_change_sat", "forwards", "forwarded_msat", "node_id", "address", "idempotency_key", "external_id",
	}}
	for _, e := range entries {
		var row []string
		for _, value := range []any{
			e.At, e.Kind, e.Channel, e.Reference, e.WalletMsat, e.ChannelsMsat, e.AmountMsat, e.FeeMsat,
			e.PeerChangeSat, e.Forwards, e.ForwardedMsat, e.NodeId, e.Address, asText(e.IdempotencyKey), asText(e.ExternalId),
		} {
			row = append(row, cell(value))
		}
		rows = append(rows, row)
	}
	return csv.NewWriter(a.stdout).WriteAll(rows)
}

func showSpan(p *page, r *pb.Reconciliation) {
	p.row("IN THIS SPAN", "AT THE START", "AT THE END")
	p.row("wallet", msat(r.OpeningWalletMsat), msat(r.ClosingWalletMsat))
	p.row("channels", msat(r.OpeningChannelsMsat), msat(r.ClosingChannelsMsat))
	p.gap()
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
