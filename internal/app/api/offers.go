package api

import (
	"context"
	"errors"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt12"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/destination"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// offerTerms has the fields of a request that decide how much the payee can get.
func offerTerms(r *pb.PayOfferRequest) *node.PayOffer {
	return &node.PayOffer{Offer: r.Offer, Amount: ln.Msat(r.AmountMsat), MaxAmount: ln.Msat(r.MaxAmountMsat), Quantity: r.Quantity, Note: r.Note}
}

func (s *service) PayOffer(ctx context.Context, r *pb.PayOfferRequest) (*pb.PayOfferResponse, error) {
	p, request, answer := s.parser(), offerTerms(r), new(pb.PayOfferResponse)
	request.Key, request.Channel = p.key(r.IdempotencyKey), p.optionalChannel(ctx, r.Channel)
	request.FeeLimit, request.NoFee = ln.Msat(r.GetFeeLimitMsat()), isZero(r.FeeLimitMsat)
	pay := func(ctx context.Context, request *node.PayOffer) (payment *op.Payment, err error) {
		payment, answer.Invoice, err = s.node.PayOffer(ctx, request)
		return payment, err
	}
	payment, err := ask(ctx, p, mustSucceed(pay), request, paymentView)
	answer.Payment = payment
	return answer, err
}

// addOffer completes the view of a destination, unless its offer cannot be paid or asks for more than the amount that is shown.
// An expired one is shown if it is alone, since the repeat of a call that has paid it must still get its answer.
func (s *service) addOffer(view *pb.DecodeDestinationResponse, text string, uriAmount ln.Sat, alone bool) error {
	offer, err := node.DecodeOffer(text)
	if err != nil {
		return err
	}
	price, _ := offer.Price(1)
	switch {
	case !offer.Accepts(*s.node.Params().GenesisHash):
		return errors.New("is for another network than " + s.node.Params().Name)
	case !alone && s.node.HasExpired(offer):
		return errors.New("has expired")
	case uriAmount != 0 && price >= (uriAmount+1).Msat(), view.AmountMsat != 0 && int64(price) > view.AmountMsat:
		return errors.New("the URI's offer asks for more than the URI")
	}
	view.Offer, view.OfferTerms = text, offerView(offer)
	if view.Invoice == "" && view.LightningAddress == "" {
		if view.AmountMsat = int64(price); price == 0 {
			view.AmountMsat = int64(uriAmount.Msat())
		}
	}
	if view.Description == "" {
		view.Description = destination.SafeText(offer.Description)
	}
	return nil
}

func offerView(o *bolt12.Offer) *pb.OfferTerms {
	view := &pb.OfferTerms{Issuer: destination.SafeText(o.Issuer), MaxQuantity: o.MaxQuantity, ExpiresAt: timestamp(o.Expires)}
	if o.IssuerID != (ln.NodeID{}) {
		view.IssuerId = o.IssuerID.String()
	}
	if o.Currency != "" {
		view.Currency, view.CurrencyAmount = destination.SafeText(o.Currency), o.Amount
	}
	return view
}
