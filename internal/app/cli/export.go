package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) exportCommand() *cobra.Command {
	c := command("export", "Print every payment, splice and fee as CSV, and reconcile them with the balances")
	request := &pb.ExportBooksRequest{}
	addSpanFlags(c, &request.From, &request.Until)
	byChannel := c.Flags().Bool("by-channel", false, "print each channel's forwarded volume and fees instead, over its whole life")
	c.MarkFlagsMutuallyExclusive("by-channel", "from")
	c.MarkFlagsMutuallyExclusive("by-channel", "until")
	c.RunE = func(c *cobra.Command, _ []string) error {
		ctx, cancel, err := a.timeoutIfGiven(c)
		if err != nil {
			return err
		}
		defer cancel()
		if *byChannel {
			return a.exportByChannel(ctx)
		}
		books, err := a.readBooks(ctx, request)
		if err != nil {
			return err
		}
		if a.json {
			return books.writeJSON(a.stdout)
		}
		if err := books.writeCSV(a.stdout); err != nil {
			return err
		}
		p := newPage(a.stderr)
		if request.From != nil || request.Until != nil {
			showSpan(p, books.reconciliation)
		}
		showReconciliation(p, books.reconciliation)
		return p.flush()
	}
	return c
}

// ledger is a whole export, oldest entry first. It may have millions, so they stay encoded until they are printed.
type ledger struct {
	rows           []ledgerRow
	reconciliation *pb.Reconciliation
}

type ledgerRow struct {
	at    time.Time
	entry []byte
}

func (a *app) readBooks(ctx context.Context, request *pb.ExportBooksRequest) (*ledger, error) {
	client, err := a.client()
	if err != nil {
		return nil, err
	}
	stream, err := client.ExportBooks(ctx, request)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	books := &ledger{}
	for stream.Receive() {
		for _, e := range stream.Msg().Entries {
			entry, err := proto.Marshal(e)
			if err != nil {
				return nil, err
			}
			books.rows = append(books.rows, ledgerRow{e.At.AsTime(), entry})
		}
		books.reconciliation = stream.Msg().Reconciliation
	}
	slices.SortStableFunc(books.rows, func(a, b ledgerRow) int { return a.at.Compare(b.at) })
	return books, stream.Err()
}

func (l *ledger) each(visit func(*pb.Entry) error) error {
	for _, row := range l.rows {
		e := &pb.Entry{}
		if err := proto.Unmarshal(row.entry, e); err != nil {
			return err
		}
		if err := visit(e); err != nil {
			return err
		}
	}
	return nil
}

// writeJSON prints one ExportBooksResponse, an entry at a time.
func (l *ledger) writeJSON(w io.Writer) error {
	var frame strings.Builder
	if err := writeJSON(&frame, &pb.ExportBooksResponse{Reconciliation: l.reconciliation}); err != nil {
		return err
	}
	head, tail, _ := strings.Cut(frame.String(), "[]") // where the entries go
	out, opening, closing := bufio.NewWriter(w), "\n    ", ""
	_, _ = out.WriteString(head + "[") // Flush has its failure too.
	err := l.each(func(e *pb.Entry) error {
		text, err := formatJSON(e, "    ")
		if err == nil {
			_, err = out.WriteString(opening + text)
		}
		opening, closing = ",\n    ", "\n  "
		return err
	})
	_, _ = out.WriteString(closing + "]" + tail)
	return cmp.Or(err, out.Flush())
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
		if unicode.IsControl(r) && !strings.ContainsRune("\t\r\n", r) { // A terminal would obey it.
			out.WriteString(printable(string(r)))
		} else {
			out.WriteRune(r)
		}
		begins = strings.ContainsRune(";\t\r\n", r)
	}
	return out.String()
}

func (l *ledger) writeCSV(w io.Writer) error {
	out := csv.NewWriter(w)
	_ = out.Write([]string{ // Error has its failure too.
		"time", "kind", "channel", "reference", "wallet_msat", "channels_msat", "amount_msat", "fee_msat",
		"peer_change_sat", "forwards", "forwarded_msat", "node_id", "address", "idempotency_key", "external_id", "possible_loss_msat",
	})
	err := l.each(func(e *pb.Entry) error {
		var row []string
		for _, value := range []any{
			e.At, e.Kind, e.Channel, e.Reference, e.WalletMsat, e.ChannelsMsat, e.AmountMsat, e.FeeMsat,
			e.PeerChangeSat, e.Forwards, e.ForwardedMsat, e.NodeId, e.Address, asText(e.IdempotencyKey), asText(e.ExternalId), e.PossibleLossMsat,
		} {
			row = append(row, cell(value))
		}
		return out.Write(row)
	})
	out.Flush()
	return cmp.Or(err, out.Error())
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
		p.row("Not reconciled. A splice that locks, or a pruning, during the export can cause this; the next export is then right.")
	}
}
