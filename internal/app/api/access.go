package api

import (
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
	"harborlane.example/spliced/internal/op"
)

// Forbidden means that the token is good, but not for this method.
const Forbidden op.Code = "forbidden"

// Calls a second on one machine, which may also come all at once. Each token has its own allowance,
// so a busy shop or dashboard takes none of the operator's.
const (
	AdminRate  = 10_000
	ScopedRate = 1_000
)

// grant is what one token may do.
type grant struct {
	scope config.Scope
	// digests has one for each admin token. They share the rate and the quota.
	digests [][32]byte
	allows  func(method string) bool
	pace    *rate.Limiter
	quota   *quota
}

// access holds a grant for each token.
type access []grant

func newAccess(admins ...string) access {
	of := func(scope config.Scope, perSecond int, q *quota, allows func(string) bool) grant {
		digests := each(admins, func(admin *string) [32]byte { return sha256.Sum256([]byte(scope.Token(*admin))) })
		return grant{scope, digests, allows, rate.NewLimiter(rate.Limit(perSecond), perSecond), q}
	}
	return access{
		of(config.Admin, AdminRate, newQuota(MaxCalls, MaxBytes), func(string) bool { return true }),
		of(config.InvoiceOnly, ScopedRate, newQuota(ScopedCalls, ScopedBytes), receives),
		of(config.ReadOnly, ScopedRate, newQuota(ScopedCalls, ScopedBytes), reads),
		of(config.Channels, ScopedRate, newQuota(ScopedCalls, ScopedBytes), opens),
	}
}

func receives(method string) bool {
	return slices.Contains([]string{"GetInfo", "CreateInvoice", "SettleInvoice", "CancelInvoice", "GetInvoice", "ListInvoices", "DecodeInvoice"}, method)
}

func opens(method string) bool {
	return reads(method) || method == "ConnectPeer" || method == "OpenChannels"
}

// reads goes by the verb, so a method with any other is the admin's alone.
func reads(method string) bool {
	return slices.ContainsFunc([]string{"Get", "List", "Quote", "Subscribe", "Export", "Decode"}, func(verb string) bool { return strings.HasPrefix(method, verb) })
}

// find returns nil unless a request bears a token. Comparing hashes hides the token's length too.
func (a access) find(header http.Header) *grant {
	scheme, token, _ := strings.Cut(header.Get("Authorization"), " ")
	given := sha256.Sum256([]byte(strings.TrimSpace(token)))
	same := func(digest [32]byte) bool { return subtle.ConstantTimeCompare(given[:], digest[:]) == 1 }
	i := slices.IndexFunc(a, func(g grant) bool { return slices.ContainsFunc(g.digests, same) })
	if i < 0 || !strings.EqualFold(scheme, "Bearer") {
		return nil
	}
	return &a[i]
}

// admit returns why a call is refused, if it is.
func (a access) admit(header http.Header, method string) *op.Error {
	switch g := a.find(header); {
	case g == nil:
		return op.Errorf(Unauthenticated, "send the node's token as \"Authorization: Bearer TOKEN\"")
	case !g.allows(method):
		return op.Errorf(Forbidden, "the %s token may not call %s", g.scope, method)
	case !g.pace.Allow():
		return op.Errorf(op.Busy, "the %s token may make %d calls a second", g.scope, g.pace.Burst())
	}
	return nil
}

// gate reads the body only of a call that it lets through.
func (a access) gate(ctx context.Context, spec connect.Spec, _ connect.Peer, header http.Header) (context.Context, error) {
	if refusal := a.admit(header, path.Base(spec.Procedure)); refusal != nil {
		return nil, wireError(refusal)
	}
	v := visitOf(ctx)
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
	// Public routes need no token. The others need one that may read.
	Public bool
}

func (a access) protect(route Route) http.Handler {
	if route.Public {
		return route.Handler
	}
	statusOf := map[op.Code]int{Unauthenticated: http.StatusUnauthorized, Forbidden: http.StatusForbidden, op.Busy: http.StatusTooManyRequests}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		v, refusal := visitOf(r.Context()), a.admit(r.Header, "Get "+r.URL.Path)
		if refusal == nil && (!v.admitted || v.awaitTurn(r.Context(), route.Pattern) != nil) {
			refusal = v.errNoRoom()
		}
		if refusal != nil {
			http.Error(w, refusal.Error(), statusOf[refusal.Code])
			return
		}
		route.Handler.ServeHTTP(w, r)
	})
}
