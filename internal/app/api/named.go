package api

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/contract/op"
)

const (
	nonceBytes, macBytes = 8, 20
	// checkTimeout bounds a check that has no call's deadline, and recheckEvery is how often a stream's token is checked.
	checkTimeout = 10 * time.Second
	recheckEvery = time.Second
)

// issuer is an admin token, as the key of the named tokens that it creates. So a new admin token also ends
// whatever a thief has made with the old one.
type issuer string

func (i issuer) mac(message []byte) []byte {
	mac := hmac.New(sha256.New, []byte(i))
	mac.Write([]byte("spliced named token "))
	mac.Write(message)
	return mac.Sum(nil)[:macBytes]
}

func (i issuer) id() uint64 { return binary.BigEndian.Uint64(i.mac(nil)) }

func (i issuer) secret(claim op.CheckToken) string {
	nonce := binary.BigEndian.AppendUint64(nil, claim.Nonce)
	return claim.Name + "." + hex.EncodeToString(slices.Concat(nonce, i.mac(slices.Concat(nonce, []byte(claim.Name)))))
}

// namedTokens knows a genuine named token by its MAC, so that a stranger costs the control group nothing.
// Only that group knows whether one is still in force, and what it may do.
type namedTokens struct {
	issuers []issuer
	// grants has a *grant for each op.CheckToken that has been shown.
	grants sync.Map
}

func (t *namedTokens) find(secret string) *grant {
	name, digits, _ := strings.Cut(secret, ".")
	raw, err := hex.DecodeString(digits)
	if err != nil || len(raw) != nonceBytes+macBytes {
		return nil
	}
	claim := op.CheckToken{Name: name, Nonce: binary.BigEndian.Uint64(raw)}
	genuine := slices.ContainsFunc(t.issuers, func(i issuer) bool { return hmac.Equal([]byte(secret), []byte(i.secret(claim))) })
	if !genuine {
		return nil
	}
	g, known := t.grants.Load(claim)
	if !known {
		fresh := newGrant(config.Scope(name), ScopedRate, newQuota(ScopedCalls, ScopedBytes), func(method string) bool { return classOf(method) != administers })
		fresh.claim = &claim
		g, _ = t.grants.LoadOrStore(claim, &fresh)
	}
	return g.(*grant)
}

// methodSets can stand among a named token's methods.
var methodSets = map[string]func(method string) bool{string(config.ReadOnly): views, string(config.InvoiceOnly): receives}

func mayCall(t *op.Token, method string) bool {
	return slices.ContainsFunc(t.Methods, func(entry string) bool {
		inSet := methodSets[entry]
		return entry == method || inSet != nil && inSet(method)
	})
}

// authorize asks whether a named token may call a method now. It returns nil for a built-in token, and asks nobody.
func (v *visit) authorize(ctx context.Context, n *node.Node, method string) (*op.Token, error) {
	if v.grant.claim == nil {
		return nil, nil
	}
	t, err := n.CheckToken(ctx, v.grant.claim)
	if err != nil {
		return nil, err
	}
	v.connections.trust(connOf(ctx), namedHolders)
	if !mayCall(t, method) {
		return nil, errForbidden(v.grant.scope, method)
	}
	return t, nil
}

// checkRight is for a call that does what another method is needed for.
func (v *visit) checkRight(ctx context.Context, n *node.Node, method string) error {
	if !v.grant.allows(method) {
		return errForbidden(v.grant.scope, method)
	}
	return v.authorizePromptly(ctx, n, method)
}

// authorizePromptly is for a stream or a route, which has no deadline.
func (v *visit) authorizePromptly(ctx context.Context, n *node.Node, method string) error {
	bounded, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	_, err := v.authorize(bounded, n, method)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return op.Errorf(op.Unavailable, "the %s token cannot be checked, since the control group does not answer this machine", v.grant.scope)
	}
	return err
}

// whileAuthorized runs a stream, and ends it once its token is not known to be in force.
func (v *visit) whileAuthorized(ctx context.Context, n *node.Node, method string, stream func(context.Context) error) error {
	if v.grant.claim == nil {
		return stream(ctx)
	}
	if err := v.authorizePromptly(ctx, n, method); err != nil {
		return err
	}
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(recheckEvery):
			}
			if err := v.authorizePromptly(ctx, n, method); err != nil {
				end(err)
			}
		}
	}()
	err := stream(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
