package main

import (
	"slices"
	"strings"

	"harborlane.example/spliced/check/judge"
	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// editChannels changes every view of the channels that change wants.
func editChannels(change func(*forger, *record.Call, *pb.Channel) bool) func(*forger) {
	return func(f *forger) {
		edit(f, func(c *record.Call, a *pb.ListChannelsResponse) (wanted bool) {
			for _, ch := range a.Channels {
				wanted = change(f, c, ch) || wanted
			}
			return wanted
		})
	}
}

// editSales changes the hub's locked sales of inbound capacity in the final reads.
func editSales(change func(*pb.Splice)) func(*forger) {
	return func(f *forger) {
		edit(f, func(c *record.Call, a *pb.ListSplicesResponse) bool {
			i := slices.IndexFunc(a.Splices, func(s *pb.Splice) bool {
				return strings.HasPrefix(s.IdempotencyKey, "sale") && s.Status == pb.SpliceStatus_SPLICE_STATUS_LOCKED
			})
			if i >= 0 {
				change(a.Splices[i])
			}
			return i >= 0 && f.final(c)
		})
	}
}

func buying(c *record.Call) *pb.BuyChannel { return c.Request.(*pb.CreateInvoiceRequest).BuyChannel }

var liquidityForgeries = []forgery{
	{"an unconfirmed channel is not marked", judge.Pending, editChannels(func(_ *forger, _ *record.Call, ch *pb.Channel) bool {
		was := ch.Unconfirmed
		ch.Unconfirmed = false
		return was
	})},
	{"a phone that ordered nothing takes an unconfirmed channel", judge.FirstPayment, editChannels(func(f *forger, c *record.Call, ch *pb.Channel) bool {
		ch.Unconfirmed = true
		return c.Node == "phone1" && c.End < f.Audit && len(ch.Candidates) == 0
	})},
	{"an unconfirmed channel is spliced", judge.FirstPayment, editChannels(func(_ *forger, _ *record.Call, ch *pb.Channel) bool {
		ch.Candidates = append(ch.Candidates, &pb.Candidate{FundingOutpoint: "early:0"})
		return ch.Unconfirmed
	})},
	{"a channel stays unconfirmed", judge.FirstPayment, editChannels(func(f *forger, c *record.Call, ch *pb.Channel) bool {
		ch.Unconfirmed = true
		return c.Node == record.Newcomer+"0" && f.final(c)
	})},
	{"the hub is still owed its fee", judge.FirstPayment, editChannels(func(f *forger, c *record.Call, ch *pb.Channel) bool {
		ch.OwedMsat = 2_000_000
		return c.Node == record.Hub && f.final(c)
	})},
	{"an order gets two channels", judge.FirstPayment, func(f *forger) {
		repeat(f, func(c *record.Call, a *pb.ListChannelsResponse) bool {
			if c.Node != record.Newcomer+"1" || len(a.Channels) == 0 || a.Channels[0].Status != pb.ChannelStatus_CHANNEL_STATUS_OPEN {
				return false
			}
			a.Channels[0].ChannelId = "another"
			return true
		})
	}},
	{"a balance hides what is unconfirmed", judge.FirstPayment, func(f *forger) {
		f.add(&record.Call{
			Node: record.Newcomer + "0", Method: "GetBalance", Result: record.OK, Request: &pb.GetBalanceRequest{},
			Response: &pb.GetBalanceResponse{Channels: &pb.ChannelBalance{LocalMsat: 1}},
		})
	}},
	{"a balance stays unconfirmed", judge.FirstPayment, func(f *forger) {
		editOne(f, func(c *record.Call, a *pb.GetBalanceResponse) bool { a.Channels.UnconfirmedMsat = 1; return f.final(c) })
	}},
	{"the hub keeps more than was agreed", judge.FirstPayment, func(f *forger) {
		edit(f, func(_ *record.Call, a *pb.GetInvoiceResponse) bool {
			a.Invoice.ReceivedMsat--
			return paid(a) && a.Invoice.OpeningFeeMsat > 0
		})
	}},
	{"an invoice buys a channel without trust", judge.FirstPayment, func(f *forger) {
		editOne(f, func(c *record.Call, _ *pb.CreateInvoiceResponse) bool {
			if buying(c) != nil {
				buying(c).TrustUnconfirmed = false
			}
			return buying(c) != nil
		})
	}},
	{"an invoice passes its limit", judge.FirstPayment, func(f *forger) {
		editOne(f, func(c *record.Call, a *pb.CreateInvoiceResponse) bool {
			if buying(c) != nil {
				buying(c).OpeningFeeLimitMsat = a.Invoice.OpeningFeeMsat - 1
			}
			return a.Invoice.OpeningFeeMsat > 0
		})
	}},
	{"the hub keeps more than a policy allows", judge.Receiving, editPolicies(func(p *pb.ReceivingPolicy) { p.FeeLimitMsat = 1_000_000 })},
	{"a wallet makes an invoice outside its policy", judge.Receiving, func(f *forger) {
		i := slices.IndexFunc(f.Calls, func(c *record.Call) bool {
			request, _ := c.Request.(*pb.RequestInvoiceRequest)
			return request.GetAmountMsat() > 0
		})
		f.Calls[i] = clone(f.Calls[i])
		f.Calls[i].Request.(*pb.RequestInvoiceRequest).AmountMsat = 1
		f.Calls[i].Result, f.Calls[i].Response = record.OK, &pb.RequestInvoiceResponse{}
	}},
	{"the hub closes what it promised to keep", judge.FirstPayment, func(f *forger) {
		i := slices.IndexFunc(f.Calls, func(c *record.Call) bool { return strings.HasPrefix(c.Op, record.Promised) })
		f.Calls[i] = clone(f.Calls[i])
		f.Calls[i].Result, f.Calls[i].Response = record.OK, &pb.CloseChannelResponse{}
	}},
	{"the export loses an opening fee", judge.Export, editExport(pb.EntryKind_ENTRY_KIND_OPENING_FEE, func(e *pb.Entry) {
		e.Kind = pb.EntryKind_ENTRY_KIND_RECEIPT
	})},
	{"a channel is quoted too low", judge.Quotes, func(f *forger) {
		editOne(f, func(_ *record.Call, a *pb.QuoteChannelResponse) bool { a.OpeningFeeMsat--; return true })
	}},
	{"a price is paid and no capacity comes", judge.Inbound, editSales(func(s *pb.Splice) { s.Status = pb.SpliceStatus_SPLICE_STATUS_FAILED })},
	{"less capacity comes than was bought", judge.Inbound, editSales(func(s *pb.Splice) { s.AmountSat-- })},
	{"inbound capacity costs more than its quote", judge.SplicedOnce, func(f *forger) {
		edit(f, func(c *record.Call, a *pb.ListSplicesResponse) bool {
			for _, s := range a.Splices {
				s.AmountSat -= min(1, s.InboundSat)
			}
			return f.final(c)
		})
	}},
}

func editPolicies(change func(*pb.ReceivingPolicy)) func(*forger) {
	return func(f *forger) {
		for i, c := range f.Calls {
			if request, _ := c.Request.(*pb.SetReceivingRequest); request.GetPolicy() != nil {
				f.Calls[i] = clone(c)
				change(f.Calls[i].Request.(*pb.SetReceivingRequest).Policy)
			}
		}
	}
}
