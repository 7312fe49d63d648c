package main

import (
	"slices"
	"strings"

	"harborlane.example/spliced/check/judge"
	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func inFlight(c *record.Call) bool { return strings.HasPrefix(c.Op, record.InFlight) }

// readForgeries doctor keyed invoices, quotes, lists, the wallet and the payments that outlast their channels.
var readForgeries = []forgery{
	{"a key makes a second invoice", judge.Keys, func(f *forger) {
		repeat(f, func(c *record.Call, a *pb.CreateInvoiceResponse) bool {
			a.Invoice.Text += "q"
			return c.Request.(*pb.CreateInvoiceRequest).IdempotencyKey != ""
		})
	}},
	{"an invoice's key takes another amount", judge.Keys, func(f *forger) {
		repeat(f, func(c *record.Call, _ *pb.CreateInvoiceResponse) bool {
			request := c.Request.(*pb.CreateInvoiceRequest)
			request.AmountMsat++
			return request.IdempotencyKey != ""
		})
	}},
	{"a lost answer leaves a second invoice", judge.Keys, func(f *forger) {
		editLast(f, func(a *pb.ListInvoicesResponse) {
			a.Invoices = append(a.Invoices, &pb.Invoice{PaymentHash: "a", IdempotencyKey: "twice"}, &pb.Invoice{PaymentHash: "b", IdempotencyKey: "twice"})
		})
	}},
	{"a payment is quoted too low", judge.Quotes, func(f *forger) {
		editOne(f, func(_ *record.Call, a *pb.QuotePaymentResponse) bool { a.FeeMsat--; return true })
	}},
	{"an invoice is decoded with another payee", judge.Quotes, func(f *forger) {
		editOne(f, func(_ *record.Call, a *pb.DecodeInvoiceResponse) bool { a.NodeId = "another"; return true })
	}},
	{"a list of payments lacks one", judge.Lists, func(f *forger) {
		editOne(f, func(_ *record.Call, a *pb.ListPaymentsResponse) bool {
			had := len(a.Payments)
			a.Payments = a.Payments[min(1, had):]
			return had > 0
		})
	}},
	{"a history lacks a payment", judge.Lists, func(f *forger) {
		editOne(f, func(_ *record.Call, a *pb.ListHistoryResponse) bool {
			had := len(a.Entries)
			a.Entries = slices.DeleteFunc(a.Entries, func(e *pb.HistoryEntry) bool { return e.Kind == pb.HistoryKind_HISTORY_KIND_PAYMENT })
			return len(a.Entries) < had
		})
	}},
	{"a narrowed list has an invoice twice", judge.Lists, func(f *forger) {
		editOne(f, func(c *record.Call, a *pb.ListInvoicesResponse) bool {
			a.Invoices = append(a.Invoices, a.Invoices...)
			return c.Op == record.Narrowed && len(a.Invoices) > 0
		})
	}},
	{"a narrowed export begins at the wrong balance", judge.Export, func(f *forger) {
		editOne(f, func(c *record.Call, a *pb.ExportBooksResponse) bool {
			a.Reconciliation.OpeningChannelsMsat++
			return c.Op == record.Narrowed
		})
	}},
	{"the export names the wrong payee", judge.Export, editExport(pb.EntryKind_ENTRY_KIND_PAYMENT, func(e *pb.Entry) { e.NodeId = "another" })},
	{"the export names the wrong address", judge.Export, editExport(pb.EntryKind_ENTRY_KIND_WITHDRAWAL, func(e *pb.Entry) { e.Address = "" })},
	{"a wallet's list lacks a transaction", judge.Lists, func(f *forger) {
		editLast(f, func(a *pb.ListTransactionsResponse) { a.Transactions = a.Transactions[min(1, len(a.Transactions)):] })
	}},
	{"a stream skips a deposit", judge.Events, func(f *forger) {
		editOne(f, func(_ *record.Call, a *pb.SubscribeEventsResponse) bool {
			before := len(a.Events)
			a.Events = slices.DeleteFunc(a.Events, func(e *pb.Event) bool { return e.GetDeposit() != nil })
			return len(a.Events) < before
		})
	}},
	{"a withdrawal of all leaves a coin", judge.Everything, func(f *forger) {
		edit(f, func(c *record.Call, a *pb.GetWalletResponse) bool {
			a.Balance.SpendableSat++
			return strings.HasPrefix(c.Node, record.Newcomer) && c.End < f.Audit
		})
	}},
	{"a splice of all leaves money", judge.Everything, editChannels(func(f *forger, c *record.Call, ch *pb.Channel) bool {
		ch.SpendableMsat += 20_000_000
		return strings.HasPrefix(c.Node, record.Newcomer) && f.final(c)
	})},
	{"an opening is told of too small a share", judge.Books, func(f *forger) {
		edit(f, func(_ *record.Call, a *pb.OpenChannelsResponse) bool { a.FeeSat--; return true })
	}},
	{"a token that opens channels withdraws", judge.Access, func(f *forger) {
		repeat(f, func(c *record.Call, _ *pb.WithdrawResponse) bool { c.Token = "channels"; return true })
	}},
	{"a close leaves payer and payee at odds", judge.AfterClose, func(f *forger) {
		editOne(f, func(c *record.Call, a *pb.GetPaymentResponse) bool {
			a.Payment.Status = pb.PaymentStatus_PAYMENT_STATUS_SUCCEEDED + pb.PaymentStatus_PAYMENT_STATUS_FAILED - a.Payment.Status
			return inFlight(c)
		})
	}},
	{"a close takes back what was settled", judge.AfterClose, func(f *forger) {
		edit(f, func(c *record.Call, a *pb.GetInvoiceResponse) bool {
			a.Invoice.Status = pb.InvoiceStatus_INVOICE_STATUS_REVERSED
			return inFlight(c)
		})
	}},
	{"the hub pays a payee and collects nothing", judge.AfterClose, func(f *forger) {
		edit(f, func(c *record.Call, a *pb.ExportBooksResponse) bool {
			a.Entries = append(a.Entries, &pb.Entry{Kind: pb.EntryKind_ENTRY_KIND_LOSS})
			return c.Node == record.Hub && c.Start > f.Recovery
		})
	}},
	{"a payee that is paid after a close gets less", judge.Recoverable, func(f *forger) {
		edit(f, func(c *record.Call, a *pb.GetPaymentResponse) bool { a.Payment.AmountMsat *= 2; return inFlight(c) })
	}},
}
