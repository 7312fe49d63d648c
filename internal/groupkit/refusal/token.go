package refusal

import (
	"context"
	"strconv"
	"strings"

	"harborlane.example/spliced/internal/contract/op"
)

// FirstAttempt is the attempt token of a request that has never been refused.
const FirstAttempt = "first"

const tokenPrefix, tokenBase = "after-", 36

// Token returns the attempt token that names a count of refusals. To callers it is opaque.
func Token(refusals uint64) string {
	if refusals == 0 {
		return FirstAttempt
	}
	return tokenPrefix + strconv.FormatUint(refusals, tokenBase)
}

// ParseToken undoes Token.
func ParseToken(token string) (refusals uint64, _ *op.Error) {
	refusals, _ = strconv.ParseUint(strings.TrimPrefix(token, tokenPrefix), tokenBase, 64)
	switch token {
	case FirstAttempt:
		return 0, nil
	case Token(refusals):
		return refusals, nil
	}
	return 0, op.BadField("attempt_token", "must be %q, or the attempt token of this request's last failure", FirstAttempt)
}

type attemptKey struct{}

// WithAttempt notes the count of refusals that a call's attempt token names.
func WithAttempt(ctx context.Context, refusals uint64) context.Context {
	return context.WithValue(ctx, attemptKey{}, refusals)
}

// Attempt returns that count, if the call has a token.
func Attempt(ctx context.Context) (refusals uint64, named bool) {
	refusals, named = ctx.Value(attemptKey{}).(uint64)
	return refusals, named
}
