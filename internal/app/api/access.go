package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"path"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/contract/op"
)

// Calls a second on one machine, which may also come all at once. Each token has its own allowance,
// so a busy shop or dashboard takes none of the operator's.
const (
	AdminRate  = 10_000
	ScopedRate = 1_000
)

// grant is what one token may do.
type grant struct {
	// scope is the token's name.
	scope config.Scope
	// digests has one for each admin token. They share the rate and the quota.
	digests [][32]byte
	// claim is set instead for a named token, whose calls need visit.authorize too.
	claim  *op.CheckToken
	allows func(method string) bool
	pace   *rate.Limiter
	quota  *quota
}

func newGrant(scope config.Scope, perSecond int, q *quota, allows func(string) bool) grant {
	return grant{scope: scope, allows: allows, pace: rate.NewLimiter(rate.Limit(perSecond), perSecond), quota: q}
}

// access holds a grant for each token.
type access struct {
	builtIn []grant
	named   *namedTokens
}

func newAccess(admins ...string) access {
	a := access{named: &namedTokens{issuers: each(admins, func(admin *string) issuer { return issuer(*admin) })}}
	for _, g := range []grant{
		newGrant(config.Admin, AdminRate, newQuota(MaxCalls, MaxBytes), func(string) bool { return true }),
		newGrant(config.InvoiceOnly, ScopedRate, newQuota(ScopedCalls, ScopedBytes), receives),
		newGrant(config.ReadOnly, ScopedRate, newQuota(ScopedCalls, ScopedBytes), views),
		newGrant(config.Channels, ScopedRate, newQuota(ScopedCalls, ScopedBytes), opens),
		newGrant(config.Metrics, ScopedRate, newQuota(ScopedCalls, ScopedBytes), scrapes),
	} {
		g.digests = each(admins, func(admin *string) [32]byte { return sha256.Sum256([]byte(g.scope.Token(*admin))) })
		a.builtIn = append(a.builtIn, g)
	}
	return a
}

func bearerOf(header http.Header) string {
	scheme, token, _ := strings.Cut(header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

// find returns nil for what is no token. Comparing hashes hides the token's length too.
func (a access) find(bearer string) *grant {
	given := sha256.Sum256([]byte(bearer))
	same := func(digest [32]byte) bool { return subtle.ConstantTimeCompare(given[:], digest[:]) == 1 }
	if i := slices.IndexFunc(a.builtIn, func(g grant) bool { return slices.ContainsFunc(g.digests, same) }); i >= 0 {
		return &a.builtIn[i]
	}
	return a.named.find(bearer)
}

// admit returns why a call is refused, if it is. g may be nil.
func (g *grant) admit(method string) *op.Error {
	switch {
	case g == nil:
		return op.Errorf(Unauthenticated, "send the node's token as \"Authorization: Bearer TOKEN\"")
	case !g.allows(method):
		return errForbidden(g.scope, method)
	case !g.pace.Allow():
		return op.Errorf(op.Busy, "the %s token may make %d calls a second", g.scope, g.pace.Burst())
	}
	return nil
}

func errForbidden(scope config.Scope, method string) *op.Error {
	return op.Errorf(Forbidden, "the %s token may not call %s", scope, method)
}

// gate reads the body only of a call that it lets through.
func gate(ctx context.Context, spec connect.Spec, _ connect.Peer, _ http.Header) (context.Context, error) {
	v := visitOf(ctx)
	if refusal := v.grant.admit(path.Base(spec.Procedure)); refusal != nil {
		return nil, wireError(refusal)
	}
	if !v.admitted || spec.StreamType != connect.StreamTypeUnary && !v.take(usage{streams: 1}) {
		return nil, wireError(v.errNoRoom())
	}
	return ctx, v.readBody(path.Base(spec.Procedure))
}

// Route is something that the API's port serves besides the API.
type Route struct {
	// Pattern is as for http.ServeMux.
	Pattern string
	Handler http.Handler
	// Public routes need no token. The others are judged as the method "Get PATH".
	Public bool
}

func (g *guard) protect(route Route) http.Handler {
	if route.Public {
		return route.Handler
	}
	statusOf := map[op.Code]int{Unauthenticated: http.StatusUnauthorized, Forbidden: http.StatusForbidden, op.Busy: http.StatusTooManyRequests}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		v, method := visitOf(r.Context()), "Get "+r.URL.Path
		refusal := v.grant.admit(method)
		if refusal == nil && (!v.admitted || v.awaitTurn(r.Context(), route.Pattern) != nil) {
			refusal = v.errNoRoom()
		}
		if refusal == nil {
			refusal = g.explain(method, v.authorizePromptly(r.Context(), g.node, method))
		}
		if refusal != nil {
			http.Error(w, refusal.Error(), cmp.Or(statusOf[refusal.Code], http.StatusServiceUnavailable))
			return
		}
		route.Handler.ServeHTTP(w, r)
	})
}
