package main

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/check/judge"
	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// forger edits a copy of a record. The calls are shared with other copies until they are edited.
type forger struct {
	t *testing.T
	record.Record
	// A forgery of one call takes number hit of those that suit it, and counts them in eligible.
	hit, eligible int
}

func clone(c *record.Call) *record.Call {
	copied := *c
	copied.Request, copied.Response = proto.Clone(c.Request), proto.Clone(c.Response)
	return &copied
}

// edit offers a copy of each answer of type T to change, keeps those it wants, and fails if it wants none.
func edit[T proto.Message](f *forger, change func(c *record.Call, answer T) (wanted bool)) {
	edited := false
	for i, c := range f.Calls {
		if _, ok := c.Response.(T); ok {
			if copied := clone(c); change(copied, copied.Response.(T)) {
				f.Calls[i], edited = copied, true
			}
		}
	}
	if !edited {
		f.t.Fatalf("the run has no %T to doctor", *new(T))
	}
}

// editOne is edit for one such answer alone, the one that f.hit picks.
func editOne[T proto.Message](f *forger, change func(c *record.Call, answer T) bool) {
	edit(f, func(c *record.Call, answer T) bool { return f.chosen(func() bool { return change(c, answer) }) })
}

// chosen counts a call that change wants, and undoes its transactions unless it is the one to hit.
func (f *forger) chosen(change func() bool) bool {
	txs := f.Txs
	if change() {
		if f.eligible++; f.eligible-1 == f.hit {
			return true
		}
	}
	f.Txs = txs
	return false
}

// editLast changes what a phone that closes no channel says in the final reads.
func editLast[T proto.Message](f *forger, change func(T)) {
	edit(f, func(c *record.Call, answer T) bool {
		change(answer)
		return c.Node == "phone1" && f.final(c)
	})
}

// repeat adds a changed copy of an earlier answer of type T, as if asked for just before the final reads.
func repeat[T proto.Message](f *forger, change func(c *record.Call, answer T) bool) {
	var again *record.Call
	for _, c := range f.Calls {
		if _, ok := c.Response.(T); ok && c.End < f.Audit-3e-6 {
			if copied := clone(c); f.chosen(func() bool { return change(copied, copied.Response.(T)) }) {
				again = copied
			}
		}
	}
	if again == nil {
		f.t.Fatalf("the run has no %T to repeat", *new(T))
	}
	again.Start, again.End = f.Audit-2e-6, f.Audit-1e-6
	f.add(again)
}

func (f *forger) add(c *record.Call) {
	f.Calls = append(f.Calls, c)
	slices.SortStableFunc(f.Calls, func(a, b *record.Call) int { return cmp.Compare(a.Start, b.Start) })
}

func (f *forger) final(c *record.Call) bool { return c.Start >= f.Audit && c.Start < f.Recovery }

func refuse(c *record.Call, code string, retryable bool) bool {
	c.Result, c.Retryable, c.Response = code, retryable, nil
	return true
}

func paid(a *pb.GetInvoiceResponse) bool {
	return a.Invoice.Status == pb.InvoiceStatus_INVOICE_STATUS_PAID
}

// afterLastCalm changes the one channel of a phone in every listing since the last calm.
func afterLastCalm(change func(*pb.Channel)) func(*forger) {
	return func(f *forger) {
		edit(f, func(c *record.Call, a *pb.ListChannelsResponse) bool {
			if c.Node != "phone1" || c.Start < f.Calms[len(f.Calms)-1] || c.Start > f.Recovery {
				return false
			}
			change(a.Channels[0])
			return true
		})
	}
}

// editExport changes one row of that kind, in one node's export in the final reads.
func editExport(kind pb.EntryKind, change func(*pb.Entry)) func(*forger) {
	return func(f *forger) {
		editOne(f, func(c *record.Call, a *pb.ExportBooksResponse) bool {
			i := slices.IndexFunc(a.Entries, func(e *pb.Entry) bool { return e.Kind == kind })
			if i >= 0 {
				change(a.Entries[i])
			}
			return i >= 0 && f.final(c)
		})
	}
}

// dropEvents takes those events out of the phones' streams.
func dropEvents(drop func(*pb.Event) bool) func(*forger) {
	return func(f *forger) {
		edit(f, func(c *record.Call, a *pb.SubscribeEventsResponse) bool {
			before := len(a.Events)
			a.Events = slices.DeleteFunc(a.Events, drop)
			return c.Node != record.Hub && len(a.Events) < before
		})
	}
}

type forgery struct {
	name   string
	breaks judge.Promise
	forge  func(*forger)
}

var forgeries = []forgery{
	{"the payee was not paid", judge.OneOutcome, func(f *forger) {
		editOne(f, func(c *record.Call, a *pb.GetInvoiceResponse) bool {
			return f.final(c) && paid(a) && refuse(c, "not_found", false)
		})
	}},
	{"a payment stays pending", judge.OneOutcome, func(f *forger) {
		editOne(f, func(c *record.Call, a *pb.GetPaymentResponse) bool {
			failed := a.Payment.Status == pb.PaymentStatus_PAYMENT_STATUS_FAILED
			a.Payment.Status = pb.PaymentStatus_PAYMENT_STATUS_PENDING
			return f.final(c) && failed
		})
	}},
	{"a false preimage", judge.OneOutcome, func(f *forger) {
		editOne(f, func(c *record.Call, a *pb.GetPaymentResponse) bool {
			had := a.Payment.Preimage != ""
			a.Payment.Preimage = strings.Repeat("00", 32)
			return f.final(c) && had
		})
	}},
	{"an invoice is paid twice", judge.PaidOnce, func(f *forger) {
		editOne(f, func(c *record.Call, a *pb.GetInvoiceResponse) bool {
			a.Invoice.ReceivedMsat *= 2
			return f.final(c) && paid(a)
		})
	}},
	{"two keys pay one invoice", judge.PaidOnce, func(f *forger) {
		repeat(f, func(c *record.Call, _ *pb.PayInvoiceResponse) bool {
			c.Request.(*pb.PayInvoiceRequest).IdempotencyKey = "another"
			return true
		})
	}},
	{"a withdrawal is made twice", judge.PaidOnce, func(f *forger) {
		editOne(f, func(c *record.Call, _ *pb.WithdrawResponse) bool {
			request := c.Request.(*pb.WithdrawRequest)
			f.Txs = append(f.Txs, record.Tx{ID: "again", Inputs: []string{"coin:0"}, Outputs: []record.Output{{Sat: request.AmountSat, Address: request.Address}}})
			return true
		})
	}},
	{"a key pays another amount", judge.Keys, func(f *forger) {
		repeat(f, func(c *record.Call, _ *pb.KeysendResponse) bool {
			c.Request.(*pb.KeysendRequest).AmountMsat++
			return true
		})
	}},
	{"a repeated open has another transaction", judge.Keys, func(f *forger) {
		repeat(f, func(_ *record.Call, a *pb.OpenChannelsResponse) bool { a.Txid = "another"; return true })
	}},
	{"a refused payment is paid", judge.Refusals, func(f *forger) {
		edit(f, func(c *record.Call, _ *pb.KeysendResponse) bool { return refuse(c, "paused", true) })
	}},
	{"a payment is refused for good without cause", judge.Refusals, func(f *forger) {
		editOne(f, func(c *record.Call, _ *pb.KeysendResponse) bool {
			return c.Request.(*pb.KeysendRequest).Channel == "" && refuse(c, "no_route", false)
		})
	}},
	{"a pause is not retryable", judge.Errors, func(f *forger) {
		repeat(f, func(c *record.Call, _ *pb.KeysendResponse) bool { return refuse(c, "paused", false) })
	}},
	{"an old machine has not heard of an invoice", judge.NeverBack, func(f *forger) {
		repeat(f, func(c *record.Call, _ *pb.GetInvoiceResponse) bool { return refuse(c, "not_found", false) })
	}},
	{"an old machine repeats an old listing", judge.NeverBack, func(f *forger) {
		newest := map[string]uint64{}
		for _, c := range f.Calls {
			if a, ok := c.Response.(*pb.ListChannelsResponse); ok && c.Node == record.Hub && c.End < f.Audit-3e-6 {
				for _, ch := range a.Channels {
					newest[ch.ChannelId] = ch.LocalCommitmentNumber
				}
			}
		}
		repeat(f, func(c *record.Call, a *pb.ListChannelsResponse) bool {
			return c.Node == record.Hub && slices.ContainsFunc(a.Channels, func(ch *pb.Channel) bool {
				return ch.Status == pb.ChannelStatus_CHANNEL_STATUS_OPEN && ch.LocalCommitmentNumber < newest[ch.ChannelId]
			})
		})
	}},
	{"a channel is forgotten", judge.NeverBack, func(f *forger) {
		editLast(f, func(a *pb.ListChannelsResponse) { a.Channels = nil })
	}},
	{"a splice is forgotten", judge.NeverBack, func(f *forger) {
		edit(f, func(c *record.Call, a *pb.ListSplicesResponse) bool { a.Splices = nil; return f.final(c) })
	}},
	{"a machine answers alone", judge.Majority, func(f *forger) {
		f.Faults = append(f.Faults, record.Fault{End: f.Audit, Kind: record.Isolate, Node: record.Hub})
	}},
	{"a splice is made twice", judge.SplicedOnce, func(f *forger) {
		edit(f, func(c *record.Call, a *pb.ListSplicesResponse) bool {
			a.Splices = append(a.Splices, a.Splices...)
			return f.final(c)
		})
	}},
	{"splices count a block early", judge.Pending, func(f *forger) {
		for i := range f.Txs {
			f.Txs[i].Height++
		}
	}},
	{"a candidate's change is not shown", judge.Pending, func(f *forger) {
		edit(f, func(_ *record.Call, a *pb.ListChannelsResponse) bool {
			for _, ch := range a.Channels {
				ch.PendingSat = 0
			}
			return true
		})
	}},
	{"a signed candidate is dropped", judge.SignedKept, func(f *forger) {
		editOne(f, func(c *record.Call, a *pb.ListChannelsResponse) bool {
			if len(a.Channels) == 0 || c.Start < f.Calms[len(f.Calms)-1] || c.End >= f.Audit {
				return false
			}
			a.Channels[0].Candidates = []*pb.Candidate{{FundingOutpoint: "dropped:0", Signed: true}}
			return c.Node == "phone1"
		})
	}},
	{"a pause of over 2 s", judge.Pause, func(f *forger) {
		for i := range 23 {
			at := float64(i) / 10
			f.add(&record.Call{
				Start: at, End: at + 0.01, Node: "phone1", Method: "GetChannel", Result: record.OK, Request: &pb.GetChannelRequest{},
				Response: &pb.GetChannelResponse{Channel: &pb.Channel{ChannelId: "slow", Paused: true}},
			})
		}
	}},
	{"the ends differ by a commitment", judge.Converges, afterLastCalm(func(ch *pb.Channel) { ch.LocalCommitmentNumber++ })},
	{"the ends differ by a candidate", judge.Converges, afterLastCalm(func(ch *pb.Channel) {
		ch.Candidates = append(ch.Candidates, &pb.Candidate{FundingOutpoint: "extra:0", Signed: true})
	})},
	{"one end stays closing with nothing to wait for", judge.Converges, afterLastCalm(func(ch *pb.Channel) {
		ch.Status = pb.ChannelStatus_CHANNEL_STATUS_CLOSING
	})},
	{"a closing end has a candidate that the other lacks", judge.Converges, afterLastCalm(func(ch *pb.Channel) {
		ch.Status, ch.Candidates = pb.ChannelStatus_CHANNEL_STATUS_CLOSING, []*pb.Candidate{{FundingOutpoint: "extra:0", Signed: true}}
	})},
	{"a payment gets no answer for a minute", judge.Converges, func(f *forger) {
		editOne(f, func(c *record.Call, _ *pb.KeysendResponse) bool { c.End = f.Calms[0] + 61; return c.Start < f.Calms[0] })
	}},
	{"a channel closes by itself", judge.NoClose, func(f *forger) {
		editLast(f, func(a *pb.ListChannelsResponse) {
			for _, ch := range a.Channels {
				ch.Status = pb.ChannelStatus_CHANNEL_STATUS_FORCE_CLOSING
			}
		})
	}},
	{"a funding is spent in silence", judge.NoClose, func(f *forger) {
		editOne(f, func(c *record.Call, a *pb.ListChannelsResponse) bool {
			if f.final(c) && c.Node == "phone1" {
				f.Txs = append(f.Txs, record.Tx{ID: "theft", Inputs: []string{a.Channels[0].FundingOutpoint}})
			}
			return f.final(c) && c.Node == "phone1"
		})
	}},
	{"both ends agree on a wrong millisatoshi", judge.Books, func(f *forger) {
		edit(f, func(c *record.Call, a *pb.ListChannelsResponse) bool {
			for _, ch := range a.Channels {
				if c.Node == "phone1" {
					ch.LocalMsat, ch.RemoteMsat = ch.LocalMsat-1, ch.RemoteMsat+1
				} else if ch.NodeId == f.Nodes["phone1"] {
					ch.LocalMsat, ch.RemoteMsat = ch.LocalMsat+1, ch.RemoteMsat-1
				}
			}
			return true
		})
		editLast(f, func(a *pb.GetBalanceResponse) { a.Channels.LocalMsat-- })
	}},
	{"a sound node doubts its balance", judge.Books, func(f *forger) {
		editLast(f, func(a *pb.GetBalanceResponse) { a.Incomplete = []string{"a channel may be missing"} })
	}},
	{"an ended splice keeps its money", judge.CoinsComeBack, func(f *forger) {
		editLast(f, func(a *pb.GetBalanceResponse) { a.Channels.QueuedOutSat = 20_000 })
	}},
	{"the hub keeps an ended request", judge.SplicedOnce, func(f *forger) {
		edit(f, func(c *record.Call, a *pb.ListSpliceRequestsResponse) bool {
			a.Requests = []*pb.SpliceRequest{{Status: pb.SpliceStatus_SPLICE_STATUS_QUEUED}}
			return f.final(c)
		})
	}},
	{"a coin is missing", judge.Books, func(f *forger) {
		editLast(f, func(a *pb.GetWalletResponse) { a.Coins = a.Coins[min(1, len(a.Coins)):] })
	}},
	{"a coin stays reserved", judge.CoinsComeBack, func(f *forger) {
		editLast(f, func(a *pb.GetWalletResponse) {
			for _, coin := range a.Coins {
				coin.ReservedBy = "a splice"
			}
		})
	}},
	{"stuck coins pass for the anchor reserve", judge.CoinsComeBack, func(f *forger) {
		editLast(f, func(a *pb.GetWalletResponse) {
			a.Balance.SpendableSat, a.Balance.AnchorReserveSat = 0, a.Balance.SpendableSat+a.Balance.AnchorReserveSat
			for _, coin := range a.Coins {
				coin.ReservedBy = "anchor reserve"
			}
		})
	}},
	{"a force close pays nothing", judge.Recoverable, func(f *forger) {
		var before []*pb.Coin
		edit(f, func(c *record.Call, a *pb.GetWalletResponse) bool {
			if c.Node == "phone1" && f.final(c) {
				before = a.Coins
			}
			a.Coins = before
			return c.Node == "phone1" && c.Start > f.Recovery
		})
	}},
	{"a channel outlives the force closes", judge.Recoverable, func(f *forger) {
		edit(f, func(c *record.Call, a *pb.ListChannelsResponse) bool {
			a.Channels = append(a.Channels, &pb.Channel{ChannelId: "left", Status: pb.ChannelStatus_CHANNEL_STATUS_OPEN})
			return c.Node == "phone1" && c.Start > f.Recovery
		})
	}},
	{"a channel is closed too soon", judge.ClosedIsFinal, func(f *forger) {
		editOne(f, func(c *record.Call, a *pb.ListChannelsResponse) bool {
			if c.Node != "phone1" || len(a.Channels) == 0 || c.Start < f.Recovery || a.Channels[0].Status != pb.ChannelStatus_CHANNEL_STATUS_OPEN {
				return false
			}
			a.Channels[0].Status, a.Channels[0].ClosingTxid = pb.ChannelStatus_CHANNEL_STATUS_CLOSED, "unconfirmed"
			return true
		})
	}},
	{"a stream skips a payment", judge.Events, func(f *forger) {
		editOne(f, func(_ *record.Call, a *pb.SubscribeEventsResponse) bool {
			before := len(a.Events)
			a.Events = slices.DeleteFunc(a.Events, func(e *pb.Event) bool { return e.GetPayment().GetPreimage() != "" })
			return len(a.Events) < before
		})
	}},
	{"a stream skips a resize", judge.Events, func(f *forger) {
		editOne(f, func(_ *record.Call, a *pb.SubscribeEventsResponse) bool {
			before := len(a.Events)
			a.Events = slices.DeleteFunc(a.Events, func(e *pb.Event) bool { return e.GetResized() != nil })
			return len(a.Events) < before
		})
	}},
	{"a stream has no failures", judge.Events, dropEvents(func(e *pb.Event) bool {
		return e.GetPayment().GetStatus() == pb.PaymentStatus_PAYMENT_STATUS_FAILED
	})},
	{"a stream has no held invoices", judge.Events, dropEvents(func(e *pb.Event) bool {
		return e.GetInvoice().GetStatus() == pb.InvoiceStatus_INVOICE_STATUS_HELD
	})},
	{"a stream has no channels", judge.Events, dropEvents(func(e *pb.Event) bool { return e.GetChannel() != nil })},
	{"a payment is failed while its only call is paying", judge.OneOutcome, func(f *forger) {
		calls := map[string]int{}
		for _, c := range f.Calls {
			if c.Method == "PayInvoice" {
				calls[c.Op]++
			}
		}
		var read *record.Call
		editOne(f, func(c *record.Call, _ *pb.PayInvoiceResponse) bool {
			suits := calls[c.Op] == 1 && c.End < f.Audit
			if suits && f.eligible == f.hit {
				read = clone(c)
			}
			return suits
		})
		failed := &pb.Payment{PaymentHash: read.Response.(*pb.PayInvoiceResponse).Payment.PaymentHash, Status: pb.PaymentStatus_PAYMENT_STATUS_FAILED}
		read.Method, read.Request, read.Response = "GetPayment", &pb.GetPaymentRequest{}, &pb.GetPaymentResponse{Payment: failed}
		f.add(read)
	}},
	{"the repeat of a success is busy", judge.Keys, func(f *forger) {
		repeat(f, func(c *record.Call, _ *pb.PayInvoiceResponse) bool { return refuse(c, "busy", true) })
	}},
	{"a pending splice-out can be spent", judge.Pending, editChannels(func(_ *forger, _ *record.Call, ch *pb.Channel) bool {
		ch.SpendableMsat = ch.LocalMsat
		return ch.Status == pb.ChannelStatus_CHANNEL_STATUS_OPEN && ch.PendingSat < 0 && ch.LocalMsat > 0
	})},
	{"a cursor resumes too early", judge.Events, func(f *forger) {
		repeat(f, func(_ *record.Call, a *pb.SubscribeEventsResponse) bool { return len(a.Events) > 0 })
	}},
	{"an event says that a cancelled invoice is paid", judge.Events, func(f *forger) {
		editOne(f, func(c *record.Call, a *pb.SubscribeEventsResponse) bool {
			i := slices.IndexFunc(a.Events, func(e *pb.Event) bool { return e.GetInvoice().GetStatus() == pb.InvoiceStatus_INVOICE_STATUS_CANCELLED })
			if i >= 0 {
				a.Events[i].GetInvoice().Status = pb.InvoiceStatus_INVOICE_STATUS_PAID
			}
			return i >= 0
		})
	}},
	{"a cursor is forgotten", judge.Events, func(f *forger) {
		repeat(f, func(c *record.Call, _ *pb.SubscribeEventsResponse) bool { return refuse(c, "not_found", false) })
	}},
	{"a read-only token opens channels", judge.Access, func(f *forger) {
		repeat(f, func(c *record.Call, _ *pb.OpenChannelsResponse) bool { c.Token = "read-only"; return true })
	}},
	{"the hub understates its fee", judge.Books, func(f *forger) {
		edit(f, func(c *record.Call, a *pb.ListSettlementsResponse) bool {
			for _, s := range a.Settlements {
				for _, tx := range s.Transactions {
					tx.HubFeeSat--
				}
			}
			return f.final(c)
		})
	}},
	{"the export names the wrong payment", judge.Export, editExport(pb.EntryKind_ENTRY_KIND_PAYMENT, func(e *pb.Entry) {
		e.Reference = "another"
	})},
	{"the export has a forward too many", judge.Export, editExport(pb.EntryKind_ENTRY_KIND_FORWARDING, func(e *pb.Entry) { e.Forwards++ })},
	{"the export passes a splice's fee off as an amount", judge.Export, editExport(pb.EntryKind_ENTRY_KIND_SPLICE, func(e *pb.Entry) {
		e.AmountMsat, e.FeeMsat = e.AmountMsat-1000, e.FeeMsat-1000
	})},
	{"the export has money in the wrong column", judge.Export, editExport(pb.EntryKind_ENTRY_KIND_OPEN, func(e *pb.Entry) {
		e.WalletMsat, e.ChannelsMsat = e.WalletMsat+1, e.ChannelsMsat-1
	})},
	{"the export lacks the force closes", judge.Export, func(f *forger) {
		editOne(f, func(c *record.Call, a *pb.ExportBooksResponse) bool {
			a.Entries = slices.DeleteFunc(a.Entries, func(e *pb.Entry) bool { return e.Kind == pb.EntryKind_ENTRY_KIND_SWEEP })
			return c.Start > f.Recovery && c.Node == record.Hub
		})
	}},
	{"a process crashes", judge.KeepsRunning, func(f *forger) {
		f.Exits = []record.Exit{{Process: "hub0", Status: "exit status 2"}}
	}},
}
