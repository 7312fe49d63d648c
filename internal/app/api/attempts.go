package api

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/refusal"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// keyedRequest is a request that takes effect at most once.
type keyedRequest interface {
	proto.Message
	GetIdempotencyKey() string
	GetAttemptToken() string
	GetKeyOwner() string
	GetHistory() string
}

// withAttempt passes a request's attempt token on to the node.
func withAttempt(ctx context.Context, request any) (context.Context, *op.Error) {
	r, keyed := request.(keyedRequest)
	if !keyed || r.GetAttemptToken() == "" {
		return ctx, nil
	}
	refusals, err := refusal.ParseToken(r.GetAttemptToken())
	// A key that the node makes up has no earlier attempts. An invoice's are counted by its hash.
	if _, byHash := r.(*pb.PayInvoiceRequest); r.GetIdempotencyKey() == "" && !byHash {
		return ctx, err
	}
	return refusal.WithAttempt(ctx, refusals), err
}

// WithAttemptTokens returns a client that gives an attempt token to each keyed request that has none.
func WithAttemptTokens(c Client) Client { return &tokenClient{Client: c} }

type tokenClient struct {
	Client
	heard refusal.Front
}

// attempt sends the last token that the client has heard under a name. If that is stale, it sends the current one,
// but only if the refusal that it had missed is surely older than this call.
func attempt[R keyedRequest, A any](ctx context.Context, c *tokenClient, send func(context.Context, R) (A, error), request R, name string) (A, error) {
	if request.GetAttemptToken() != "" || !request.ProtoReflect().IsValid() {
		return send(ctx, request)
	}
	began := time.Now()
	try := func(token string) (A, error) {
		numbered := proto.CloneOf(request)
		fields := numbered.ProtoReflect()
		fields.Set(fields.Descriptor().Fields().ByName("attempt_token"), protoreflect.ValueOfString(token))
		return send(ctx, numbered)
	}
	answer, err := try(refusal.Token(c.heard.Heard(name, began)))
	failure := Detail(err)
	if failure.GetCode() == string(op.StaleAttempt) && refusal.Doubt(began, time.Now(), failure.GetRefusedAgo().AsDuration()) < 0 {
		answer, err = try(failure.AttemptToken)
		failure = Detail(err)
	}
	if refusals, malformed := refusal.ParseToken(failure.GetAttemptToken()); malformed == nil && name != "" {
		c.heard.Hear(name, refusals, time.Now())
	}
	if failure.GetCode() == string(op.StaleAttempt) {
		// This caller knows nothing of tokens.
		return answer, wireError(refusal.Overtaken())
	}
	return answer, err
}

func (c *tokenClient) PayInvoice(ctx context.Context, r *pb.PayInvoiceRequest) (*pb.PayInvoiceResponse, error) {
	// An invoice's refusals are counted whatever the key. It ends in its signature, which is name enough.
	const signatureLength = 110
	text := r.GetInvoice()
	return attempt(ctx, c, c.Client.PayInvoice, r, "\x00"+text[max(0, len(text)-signatureLength):])
}

func (c *tokenClient) PayLightningAddress(ctx context.Context, r *pb.PayLightningAddressRequest) (*pb.PayLightningAddressResponse, error) {
	return attempt(ctx, c, c.Client.PayLightningAddress, r, r.GetIdempotencyKey())
}

func (c *tokenClient) PayOffer(ctx context.Context, r *pb.PayOfferRequest) (*pb.PayOfferResponse, error) {
	return attempt(ctx, c, c.Client.PayOffer, r, r.GetIdempotencyKey())
}

func (c *tokenClient) Withdraw(ctx context.Context, r *pb.WithdrawRequest) (*pb.WithdrawResponse, error) {
	return attempt(ctx, c, c.Client.Withdraw, r, r.GetIdempotencyKey())
}

func (c *tokenClient) OpenChannels(ctx context.Context, r *pb.OpenChannelsRequest) (*pb.OpenChannelsResponse, error) {
	return attempt(ctx, c, c.Client.OpenChannels, r, r.GetIdempotencyKey())
}

func (c *tokenClient) CreateInvoice(ctx context.Context, r *pb.CreateInvoiceRequest) (*pb.CreateInvoiceResponse, error) {
	return attempt(ctx, c, c.Client.CreateInvoice, r, r.GetIdempotencyKey())
}

func (c *tokenClient) Keysend(ctx context.Context, r *pb.KeysendRequest) (*pb.KeysendResponse, error) {
	return attempt(ctx, c, c.Client.Keysend, r, r.GetIdempotencyKey())
}

func (c *tokenClient) SpliceIn(ctx context.Context, r *pb.SpliceInRequest) (*pb.SpliceInResponse, error) {
	return attempt(ctx, c, c.Client.SpliceIn, r, r.GetIdempotencyKey())
}

func (c *tokenClient) SpliceOut(ctx context.Context, r *pb.SpliceOutRequest) (*pb.SpliceOutResponse, error) {
	return attempt(ctx, c, c.Client.SpliceOut, r, r.GetIdempotencyKey())
}

func (c *tokenClient) RunSettlement(ctx context.Context, r *pb.RunSettlementRequest) (*pb.RunSettlementResponse, error) {
	return attempt(ctx, c, c.Client.RunSettlement, r, r.GetIdempotencyKey())
}

func (c *tokenClient) BuyInbound(ctx context.Context, r *pb.BuyInboundRequest) (*pb.BuyInboundResponse, error) {
	return attempt(ctx, c, c.Client.BuyInbound, r, r.GetIdempotencyKey())
}
