package mobile

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/phone"
)

// The methods are listed, and a test checks that none is missing. Finding them by reflection would make the linker keep
// every exported method of every type, which adds 7 MB to the library. See journal/library-size.md.

type (
	// method is a call that has one answer.
	method func(context.Context, decoder) (proto.Message, error)
	// streamMethod is one that has many.
	streamMethod func(context.Context, decoder) (*source, error)
)

func methodsOf(p *phone.Phone) map[string]method {
	w := waits{p}
	return map[string]method{
		"AddMachine":              unary(p.AddMachine),
		"BumpSettlement":          unary(p.BumpSettlement),
		"BumpSplice":              unary(p.BumpSplice),
		"BumpTransaction":         unary(p.BumpTransaction),
		"BuyInbound":              unary(p.BuyInbound),
		"CancelInvoice":           unary(p.CancelInvoice),
		"CancelMove":              unary(p.CancelMove),
		"CancelSplice":            unary(p.CancelSplice),
		"CloseChannel":            unary(p.CloseChannel),
		"ConnectPeer":             unary(p.ConnectPeer),
		"CreateInvoice":           unary(p.CreateInvoice),
		"CreateOffer":             unary(p.CreateOffer),
		"CreateToken":             unary(p.CreateToken),
		"CreateWebhook":           unary(p.CreateWebhook),
		"DecodeDestination":       unary(p.DecodeDestination),
		"DecodeInvoice":           unary(p.DecodeInvoice),
		"DeleteWebhook":           unary(p.DeleteWebhook),
		"DisconnectPeer":          unary(p.DisconnectPeer),
		"DrainMachine":            unary(p.DrainMachine),
		"FinalizeUpgrade":         unary(p.FinalizeUpgrade),
		"GetBalance":              unary(p.GetBalance),
		"GetChannel":              unary(p.GetChannel),
		"GetCluster":              unary(p.GetCluster),
		"GetGraph":                unary(p.GetGraph),
		"GetGraphNode":            unary(p.GetGraphNode),
		"GetInfo":                 unary(p.GetInfo),
		"GetInvoice":              unary(p.GetInvoice),
		"GetPayment":              unary(p.GetPayment),
		"GetReceiving":            unary(p.GetReceiving),
		"GetRecovery":             unary(p.GetRecovery),
		"GetReport":               unary(p.GetReport),
		"GetRoute":                unary(p.GetRoute),
		"GetSettlement":           unary(p.GetSettlement),
		"GetWallet":               unary(p.GetWallet),
		"GetWebhooks":             unary(p.GetWebhooks),
		"Keysend":                 unary(p.Keysend),
		"ListAuditLog":            unary(p.ListAuditLog),
		"ListChannels":            unary(p.ListChannels),
		"ListForwards":            unary(p.ListForwards),
		"ListGraphChannels":       unary(p.ListGraphChannels),
		"ListHistory":             unary(p.ListHistory),
		"ListInvoices":            unary(p.ListInvoices),
		"ListMoves":               unary(p.ListMoves),
		"ListOffers":              unary(p.ListOffers),
		"ListPayments":            unary(p.ListPayments),
		"ListPeers":               unary(p.ListPeers),
		"ListSettlements":         unary(p.ListSettlements),
		"ListSpliceRequests":      unary(p.ListSpliceRequests),
		"ListSplices":             unary(p.ListSplices),
		"ListTokens":              unary(p.ListTokens),
		"ListTransactions":        unary(p.ListTransactions),
		"MergeShards":             unary(p.MergeShards),
		"NewAddress":              unary(p.NewAddress),
		"OpenChannels":            unary(p.OpenChannels),
		"OverrideRestart":         unary(p.OverrideRestart),
		"PayInvoice":              unary(p.PayInvoice),
		"PayLightningAddress":     unary(p.PayLightningAddress),
		"PayOffer":                unary(p.PayOffer),
		"PruneAuditLog":           unary(p.PruneAuditLog),
		"PruneHistory":            unary(p.PruneHistory),
		"QuoteChannel":            unary(p.QuoteChannel),
		"QuotePayment":            unary(p.QuotePayment),
		"QuoteSplice":             unary(p.QuoteSplice),
		"Recover":                 unary(p.Recover),
		"RedeemWithdrawCode":      unary(p.RedeemWithdrawCode),
		"ReloadPrices":            unary(p.ReloadPrices),
		"RequestInvoice":          unary(p.RequestInvoice),
		"ResolveLightningAddress": unary(p.ResolveLightningAddress),
		"ResolveWithdrawCode":     unary(p.ResolveWithdrawCode),
		"RevokeToken":             unary(p.RevokeToken),
		"RotateToken":             unary(p.RotateToken),
		"RunSettlement":           unary(p.RunSettlement),
		"SetChannelPolicy":        unary(p.SetChannelPolicy),
		"SetForeground":           unary(p.SetForeground),
		"SetReceiving":            unary(p.SetReceiving),
		"SetReplicas":             unary(p.SetReplicas),
		"SetZones":                unary(p.SetZones),
		"SettleInvoice":           unary(p.SettleInvoice),
		"SignMessage":             unary(p.SignMessage),
		"SpliceIn":                unary(p.SpliceIn),
		"SpliceOut":               unary(p.SpliceOut),
		"SplitShard":              unary(p.SplitShard),
		"VerifyMessage":           unary(p.VerifyMessage),
		"Withdraw":                unary(p.Withdraw),
		"WithdrawOffer":           unary(p.WithdrawOffer),

		"HandleWake":   unary(w.HandleWake),
		"Leave":        unary(w.Leave),
		"WaitCurrent":  unary(w.WaitCurrent),
		"WaitLocked":   unary(w.WaitLocked),
		"WaitOpen":     unary(w.WaitOpen),
		"WaitPaid":     unary(w.WaitPaid),
		"WaitUnneeded": unary(w.WaitUnneeded),
	}
}

func streamsOf(p *phone.Phone) map[string]streamMethod {
	return map[string]streamMethod{
		"Backup":          streaming(p.Backup),
		"ExportBooks":     streaming(p.ExportBooks),
		"SubscribeEvents": streaming(p.SubscribeEvents),
	}
}

// unary and streaming are instantiated for pointers, which all share one copy of the code.
func unary[R, A proto.Message](call func(context.Context, R) (A, error)) method {
	return func(ctx context.Context, decode decoder) (proto.Message, error) {
		request, err := decoded[R](decode)
		if err != nil {
			return nil, err
		}
		return call(ctx, request)
	}
}

// source is a *connect.ServerStreamForClient of any message.
type source struct {
	receiver
	message func() proto.Message
}

type receiver interface {
	Receive() bool
	Err() error
	Close() error
}

func streaming[R proto.Message, A any](call func(context.Context, R) (*connect.ServerStreamForClient[A], error)) streamMethod {
	return func(ctx context.Context, decode decoder) (*source, error) {
		request, err := decoded[R](decode)
		if err != nil {
			return nil, err
		}
		stream, err := call(ctx, request)
		return &source{stream, func() proto.Message { return any(stream.Msg()).(proto.Message) }}, err
	}
}

func decoded[R proto.Message](decode decoder) (request R, _ error) {
	request = request.ProtoReflect().New().Interface().(R)
	if err := decode(request); err != nil {
		return request, op.BadField("request", "%v", err)
	}
	return request, nil
}

// invoke calls one of a Node's methods or streams by name.
func invoke[M ~func(context.Context, decoder) (A, error), A any](ctx context.Context, n *Node, among map[string]M, name string, decode decoder) (none A, _ error) {
	switch {
	case n.running.Err() != nil:
		return none, errStopped
	case among[name] == nil:
		return none, op.BadField("method", "%q is not one of this kind: Open takes the streams, and Call all others", name)
	}
	return among[name](ctx, decode)
}
