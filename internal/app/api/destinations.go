package api

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"strings"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/bip21"
	"harborlane.example/spliced/internal/invoice"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnurl"
	"harborlane.example/spliced/internal/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (s *service) DecodeDestination(_ context.Context, r *pb.DecodeDestinationRequest) (*pb.DecodeDestinationResponse, error) {
	view, err := s.destinationView(strings.TrimSpace(r.Destination))
	if err == nil {
		return view, nil
	}
	refusal := op.BadField("destination", "%v", err)
	if failure, ok := errors.AsType[*op.Error](err); ok {
		refusal.Code, refusal.Message = failure.Code, failure.Message
	} else if errors.Is(err, bip21.ErrUnsupported) {
		refusal.Code = op.Unsupported
	}
	return nil, refusal
}

// asURI takes any other destination for a URI that has only that one way to pay.
func asURI(destination string) (bip21.URI, error) {
	switch lower := strings.ToLower(destination); {
	case destination == "":
		return bip21.URI{}, errors.New("is required")
	case bip21.Is(destination):
		return bip21.Parse(destination)
	case lnurl.Is(destination), strings.HasPrefix(lower, "ln"), strings.HasPrefix(lower, "lightning:"):
		return bip21.URI{Lightning: destination}, nil
	}
	return bip21.URI{Address: destination}, nil
}

func (s *service) destinationView(destination string) (*pb.DecodeDestinationResponse, error) {
	uri, err := asURI(destination)
	if err == nil && uri.Address != "" {
		_, err = AddressScript(uri.Address, s.node.Params())
	}
	if err != nil {
		return nil, err
	}
	view := &pb.DecodeDestinationResponse{BitcoinAddress: uri.Address, Label: text(uri.Label), Description: text(uri.Message)}
	if uri.Address != "" {
		view.OnChainAmountSat = int64(uri.Amount)
	}
	switch {
	case uri.Lightning == "":
		return view, nil
	case lnurl.Is(uri.Lightning):
		view.LightningAddress, view.AmountMsat = uri.Lightning, int64(uri.Amount.Msat())
		_, err = lnurl.Parse(uri.Lightning)
		return view, err
	}
	inv, err := node.DecodeInvoice(destination)
	if err != nil {
		return nil, err
	}
	if inv.Network != invoice.Network(s.node.Params()) {
		return nil, errors.New("is for another network than " + s.node.Params().Name)
	}
	view.Invoice, view.AmountMsat = uri.Lightning, int64(cmp.Or(inv.Amount, uri.Amount.Msat()))
	view.Description = cmp.Or(view.Description, text(inv.Description))
	return view, nil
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
		return &pb.ResolveLightningAddressResponse{Domain: text(address.Host), MinAmountMsat: int64(t.Min), MaxAmountMsat: int64(t.Max), Description: t.Description}
	})
}

func (s *service) PayLightningAddress(ctx context.Context, r *pb.PayLightningAddressRequest) (*pb.PayLightningAddressResponse, error) {
	p := s.parser()
	payment, err := ask(fetchingFor(ctx), p, mustSucceed(s.node.PayAddress), &node.PayAddress{
		Key: p.key(r.IdempotencyKey), Address: p.lightningAddress(r.Address), Amount: ln.Msat(r.AmountMsat),
		FeeLimit: ln.Msat(r.GetFeeLimitMsat()), NoFee: isZero(r.FeeLimitMsat), Channel: p.optionalChannel(ctx, r.Channel),
	}, paymentView)
	return &pb.PayLightningAddressResponse{Payment: payment}, err
}
