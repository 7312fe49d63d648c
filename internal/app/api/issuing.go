package api

import (
	"context"
	"encoding/hex"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (s *service) CreateOffer(ctx context.Context, r *pb.CreateOfferRequest) (*pb.CreateOfferResponse, error) {
	request := &op.CreateOffer{Key: r.IdempotencyKey, Amount: ln.Msat(r.AmountMsat), Description: r.Description}
	if r.ExpiresAt != nil {
		request.Expires = r.ExpiresAt.AsTime()
	}
	return ask(ctx, s.parser(), s.node.CreateOffer, request, func(o *op.Offer) *pb.CreateOfferResponse {
		return &pb.CreateOfferResponse{Offer: issuedView(o)}
	})
}

func (s *service) ListOffers(ctx context.Context, _ *pb.ListOffersRequest) (*pb.ListOffersResponse, error) {
	return ask(ctx, s.parser(), s.node.ListOffers, &op.ListOffers{}, func(all *op.Offers) *pb.ListOffersResponse {
		answer := new(pb.ListOffersResponse)
		for _, o := range all.Offers {
			answer.Offers = append(answer.Offers, issuedView(o))
		}
		return answer
	})
}

func (s *service) WithdrawOffer(ctx context.Context, r *pb.WithdrawOfferRequest) (*pb.WithdrawOfferResponse, error) {
	p, request := s.parser(), new(op.WithdrawOffer)
	if len(r.Offer) <= hex.EncodedLen(len(request.ID)) {
		p.hex("offer", r.Offer, request.ID[:])
	} else {
		request.Text = r.Offer
	}
	return ask(ctx, p, s.node.WithdrawOffer, request, func(o *op.Offer) *pb.WithdrawOfferResponse {
		return &pb.WithdrawOfferResponse{Offer: issuedView(o)}
	})
}

func issuedView(o *op.Offer) *pb.Offer {
	return &pb.Offer{
		Id: hex.EncodeToString(o.ID[:]), Text: o.Text, AmountMsat: int64(o.Amount), Description: text(o.Description),
		CreatedAt: timestamp(o.Created), ExpiresAt: timestamp(o.Expires), Withdrawn: o.Withdrawn,
	}
}
