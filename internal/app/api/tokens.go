package api

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

var tokenName = regexp.MustCompile(fmt.Sprintf(`^[a-z0-9][a-z0-9_-]{0,%d}$`, maxTokenName-1))

const maxTokenName = 64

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
	}
	p.terms(&t, r.Methods)
	return ask(ctx, p, s.node.CreateToken, &op.CreateToken{Token: t}, func(t *op.Token) *pb.CreateTokenResponse {
		return &pb.CreateTokenResponse{Token: s.tokenView(t), Secret: admin.secret(op.CheckToken{Name: t.Name, Nonce: t.Nonce})}
	})
}

// MaxGrace is the longest that a secret outlasts its rotation.
const MaxGrace = 7 * 24 * time.Hour

func (s *service) RotateToken(ctx context.Context, r *pb.RotateTokenRequest) (*pb.RotateTokenResponse, error) {
	stored, err := s.node.Token(ctx, strings.TrimSpace(r.Name))
	if err != nil {
		return nil, err
	}
	p, admin := s.parser(), issuer(visitOf(ctx).bearer)
	rotation := &op.RotateToken{Token: *stored, Grace: time.Duration(r.GraceSeconds) * time.Second}
	t, methods := &rotation.Token, stored.Methods
	t.Issuer = admin.id()
	if len(r.Methods) > 0 {
		methods, t.DailyLimit, t.Unlimited = r.Methods, ln.Msat(r.DailyLimitMsat), r.Unlimited
	}
	if r.ExpiresAt != nil || r.NeverExpires {
		t.Expires = p.time("expires_at", r.ExpiresAt)
	}
	switch {
	case len(r.Methods) == 0 && (r.DailyLimitMsat != 0 || r.Unlimited):
		p.fail("methods", "is required with a new limit")
	case r.ExpiresAt != nil && r.NeverExpires:
		p.fail("expires_at", "cannot be given together with never_expires")
	case rotation.Grace > MaxGrace:
		p.fail("grace_seconds", "must be at most %.0f", MaxGrace.Seconds())
	}
	p.terms(t, methods)
	return ask(ctx, p, s.node.RotateToken, rotation, func(t *op.Token) *pb.RotateTokenResponse {
		return &pb.RotateTokenResponse{Token: s.tokenView(t), Secret: admin.secret(op.CheckToken{Name: t.Name, Nonce: t.Nonce})}
	})
}

// terms checks a token's limit and expiry, and gives it its methods.
func (p *parser) terms(t *op.Token, methods []string) {
	switch {
	case t.Unlimited && t.DailyLimit != 0:
		p.fail("daily_limit_msat", "cannot be given together with unlimited")
	case t.ExpiredAt(time.Now()):
		p.fail("expires_at", "has passed")
	case len(methods) == 0:
		p.fail("methods", "is required")
	}
	granted := each(methods, func(method *string) string { return p.grantable(strings.TrimSpace(*method), t) })
	slices.Sort(granted)
	t.Methods = slices.Compact(granted)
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
	return ask(ctx, s.parser(), s.revoke, &op.RevokeToken{Name: strings.TrimSpace(r.Name)}, func(r *node.Revocation) *pb.RevokeTokenResponse {
		return &pb.RevokeTokenResponse{Token: s.tokenView(r.Token), Cancelled: each(r.Cancelled, spliceView), Uncancelled: each(r.Uncancelled, spliceView)}
	})
}

func (s *service) ListTokens(ctx context.Context, r *pb.ListTokensRequest) (*pb.ListTokensResponse, error) {
	if _, err := reviewOutflows(ctx, s.node, "", time.Now()); err != nil {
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
