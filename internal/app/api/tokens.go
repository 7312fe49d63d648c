package api

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

var tokenName = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,63}$`)

func (s *service) CreateToken(ctx context.Context, r *pb.CreateTokenRequest) (*pb.CreateTokenResponse, error) {
	// During a rotation the caller's own token signs, so that the old one can make nothing which outlives it.
	p, admin := s.parser(), issuer(visitOf(ctx).bearer)
	t := op.Token{
		Name: strings.TrimSpace(r.Name), DailyLimit: ln.Msat(r.DailyLimitMsat), Unlimited: r.Unlimited,
		Expires: p.time("expires_at", r.ExpiresAt), Issuer: admin.id(),
	}
	switch {
	case !tokenName.MatchString(t.Name):
		p.fail("name", "must be 1 to 64 lower-case letters, digits, hyphens or underscores, and begin with a letter or a digit")
	case slices.Contains(config.Scopes, config.Scope(t.Name)) && t.Name != string(config.Metrics): // That one is never in the audit log.
		p.fail("name", "is that of a built-in token")
	case t.Unlimited && t.DailyLimit != 0:
		p.fail("daily_limit_msat", "cannot be given together with unlimited")
	case t.ExpiredAt(time.Now()):
		p.fail("expires_at", "has passed")
	case len(r.Methods) == 0:
		p.fail("methods", "is required")
	}
	for _, method := range r.Methods {
		t.Methods = append(t.Methods, p.grantable(strings.TrimSpace(method), &t))
	}
	slices.Sort(t.Methods)
	t.Methods = slices.Compact(t.Methods)
	return ask(ctx, p, s.node.CreateToken, &op.CreateToken{Token: t}, func(t *op.Token) *pb.CreateTokenResponse {
		return &pb.CreateTokenResponse{Token: s.tokenView(t), Secret: admin.secret(op.CheckToken{Name: t.Name, Nonce: t.Nonce})}
	})
}

// grantable checks that a token can be given a method, or a set of them.
func (p *parser) grantable(method string, t *op.Token) string {
	switch class := classOf(method); {
	case methodSets[method] != nil:
	case Methods().ByName(protoreflect.Name(method)) == nil:
		p.fail("methods", "%q is neither a method, such as PayInvoice, nor read-only or invoice", clip(method))
	case class == administers:
		p.fail("methods", "only the admin token may call %s", method)
	case class == spendsUnbounded && !t.Unlimited:
		p.fail("methods", "what %s costs is not known beforehand, so only an unlimited token may call it", method)
	case class == spendsBounded && !t.Unlimited && t.DailyLimit == 0:
		p.fail("daily_limit_msat", "is required for %s, unless the token is unlimited", method)
	}
	return method
}

// Methods describes those of the API.
func Methods() protoreflect.MethodDescriptors {
	return pb.File_spliced_v1_service_proto.Services().Get(0).Methods()
}

func (s *service) RevokeToken(ctx context.Context, r *pb.RevokeTokenRequest) (*pb.RevokeTokenResponse, error) {
	t, err := ask(ctx, s.parser(), s.node.RevokeToken, &op.RevokeToken{Name: strings.TrimSpace(r.Name)}, s.tokenView)
	return &pb.RevokeTokenResponse{Token: t}, err
}

func (s *service) ListTokens(ctx context.Context, r *pb.ListTokensRequest) (*pb.ListTokensResponse, error) {
	if _, err := reviewOutflows(ctx, s.node, ""); err != nil {
		return nil, err
	}
	tokens, next, err := onePage(ctx, s.parser(), r, s.node.Tokens, s.tokenView)
	return &pb.ListTokensResponse{Tokens: tokens, NextPageToken: next}, err
}

func (s *service) tokenView(t *op.Token) *pb.Token {
	view := &pb.Token{
		Name: t.Name, Status: pb.TokenStatus_TOKEN_STATUS_ACTIVE, Methods: t.Methods,
		DailyLimitMsat: int64(t.DailyLimit), Unlimited: t.Unlimited, SpentMsat: int64(t.Spent),
		CreatedAt: timestamp(t.Created), ExpiresAt: timestamp(t.Expires), RevokedAt: timestamp(t.Revoked),
	}
	if !t.Revoked.IsZero() || !slices.ContainsFunc(s.issuers, func(i issuer) bool { return i.id() == t.Issuer }) {
		view.Status = pb.TokenStatus_TOKEN_STATUS_REVOKED
	} else if t.ExpiredAt(time.Now()) {
		view.Status = pb.TokenStatus_TOKEN_STATUS_EXPIRED
	}
	return view
}
