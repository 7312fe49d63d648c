package api

import (
	"cmp"
	"context"
	"errors"
	"net/url"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bip21"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/destination"
	"harborlane.example/spliced/internal/network/lnurl"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (s *service) DecodeDestination(_ context.Context, r *pb.DecodeDestinationRequest) (*pb.DecodeDestinationResponse, error) {
	view, err := s.destinationView(r.Destination)
	if err == nil {
		return view, nil
	}
	refusal := destination.URIError("destination", err)
	if failure, ok := errors.AsType[*op.Error](err); ok {
		refusal.Code, refusal.Message = failure.Code, failure.Message
	}
	return nil, refusal
}

// asURI takes any other code for a URI that has only that one way to pay.
func asURI(code destination.Code) (bip21.URI, error) {
	switch {
	case code.Text == "":
		return bip21.URI{}, errors.New("is required")
	case code.Kind == destination.URI:
		return bip21.Parse(code.Text)
	case code.Kind == destination.Address:
		return bip21.URI{Address: code.Text}, nil
	case code.Kind == destination.Offer:
		return bip21.URI{Offer: code.Text}, nil
	}
	return bip21.URI{Lightning: code.Text}, code.Unsupported("destination")
}

func (s *service) destinationView(text string) (*pb.DecodeDestinationResponse, error) {
	uri, err := asURI(destination.Classify(text))
	if err == nil && uri.Address != "" {
		_, err = destination.AddressScript(uri.Address, s.node.Params())
	}
	if err != nil {
		return nil, err
	}
	view := &pb.DecodeDestinationResponse{BitcoinAddress: uri.Address, Label: destination.SafeText(uri.Label), Description: destination.SafeText(uri.Message)}
	if uri.Address != "" {
		view.OnChainAmountSat = int64(uri.Amount)
	}
	if err := s.addLightning(view, text, uri); err != nil {
		return nil, err
	}
	if uri.Offer != "" { // A bad one spoils no other way to pay.
		alone := uri.Address == "" && uri.Lightning == ""
		if err := s.addOffer(view, uri.Offer, uri.Amount, alone); err != nil && alone {
			return nil, err
		}
	}
	return view, nil
}

// addLightning completes the view of a destination that has an invoice or a Lightning address.
func (s *service) addLightning(view *pb.DecodeDestinationResponse, text string, uri bip21.URI) error {
	lightning := destination.InLightning(uri.Lightning)
	switch {
	case uri.Lightning == "":
		return nil
	case lightning.Kind == destination.LNURL:
		view.LightningAddress, view.AmountMsat = lightning.Text, int64(uri.Amount.Msat())
		_, err := lnurl.Parse(lightning.Text)
		return err
	}
	inv, err := node.DecodeInvoice(text)
	if err != nil {
		return err
	}
	if inv.Network != invoice.Network(s.node.Params()) {
		return errors.New("is for another network than " + s.node.Params().Name)
	}
	view.Invoice, view.AmountMsat = lightning.Text, int64(cmp.Or(inv.Amount, uri.Amount.Msat()))
	view.Description = cmp.Or(view.Description, destination.SafeText(inv.Description))
	return nil
}

func (p *parser) lightningAddress(value string) *url.URL {
	address, err := lnurl.Parse(value)
	p.err = cmp.Or(p.err, err)
	return address
}

// fetchingFor has a call's requests to other servers count toward its token's share.
func fetchingFor(ctx context.Context) context.Context {
	if scope := visitOf(ctx).grant.scope; scope != config.Admin {
		return lnurl.ForToken(ctx, string(scope))
	}
	return ctx
}

func (s *service) ResolveLightningAddress(ctx context.Context, r *pb.ResolveLightningAddressRequest) (*pb.ResolveLightningAddressResponse, error) {
	p := s.parser()
	address := p.lightningAddress(r.Address)
	return ask(fetchingFor(ctx), p, s.node.ResolveAddress, address, func(t *lnurl.Terms) *pb.ResolveLightningAddressResponse {
		return &pb.ResolveLightningAddressResponse{Domain: text(address.Host), MinAmountMsat: int64(t.Min), MaxAmountMsat: int64(t.Max), Description: t.Description, MaxCommentLength: int32(t.MaxComment)}
	})
}

func (s *service) PayLightningAddress(ctx context.Context, r *pb.PayLightningAddressRequest) (*pb.PayLightningAddressResponse, error) {
	p := s.parser()
	pay := func(ctx context.Context, request *node.PayAddress) (*node.AddressPayment, error) {
		answer, err := s.node.PayAddress(ctx, request)
		if err != nil {
			return nil, err
		}
		return answer, unlessSucceeded(answer.Payment)
	}
	return ask(fetchingFor(ctx), p, pay, &node.PayAddress{
		Key: p.key(r.IdempotencyKey), Address: p.lightningAddress(r.Address), Amount: ln.Msat(r.AmountMsat), Comment: r.Comment,
		FeeLimit: ln.Msat(r.GetFeeLimitMsat()), NoFee: isZero(r.FeeLimitMsat), Channel: p.optionalChannel(ctx, r.Channel),
	}, addressPaymentView)
}

func addressPaymentView(p *node.AddressPayment) *pb.PayLightningAddressResponse {
	return &pb.PayLightningAddressResponse{Payment: paymentView(p.Payment), SuccessAction: actionView(p.Action, p.Preimage)}
}

func actionView(a *lnurl.Action, preimage ln.Preimage) *pb.SuccessAction {
	if a == nil {
		return nil
	}
	return &pb.SuccessAction{Message: a.Message, Url: a.URL, Secret: a.Secret(preimage)}
}

func (p *parser) withdrawCode(value string) *url.URL {
	code, err := lnurl.ParseWithdraw(value)
	p.err = cmp.Or(p.err, err)
	return code
}

func (s *service) ResolveWithdrawCode(ctx context.Context, r *pb.ResolveWithdrawCodeRequest) (*pb.ResolveWithdrawCodeResponse, error) {
	p := s.parser()
	code := p.withdrawCode(r.Address)
	return ask(fetchingFor(ctx), p, s.node.ResolveWithdrawCode, code, func(t *lnurl.Terms) *pb.ResolveWithdrawCodeResponse {
		return &pb.ResolveWithdrawCodeResponse{Domain: text(code.Host), MinAmountMsat: int64(t.Min), MaxAmountMsat: int64(t.Max), Description: t.Description}
	})
}

func (s *service) RedeemWithdrawCode(ctx context.Context, r *pb.RedeemWithdrawCodeRequest) (*pb.RedeemWithdrawCodeResponse, error) {
	p := s.parser()
	inv, err := ask(fetchingFor(ctx), p, s.node.Redeem, &node.Redeem{Code: p.withdrawCode(r.Address), Hash: p.hash(r.PaymentHash)}, invoiceView)
	return &pb.RedeemWithdrawCodeResponse{Invoice: inv}, err
}
