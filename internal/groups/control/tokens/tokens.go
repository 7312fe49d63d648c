// Package tokens is the part of the control group that keeps the named API tokens, their daily limits and the audit log.
// Every machine asks it about each call of a named token, so a revocation or a limit holds on all of them at once.
package tokens

import (
	"cmp"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/groupkit/halt"
)

// Registry belongs to the control group's App. All its state is in the store.
type Registry struct {
	env    group.Env
	spends Spends
	// oldestCharge is a key below which ChargeTimes is empty. It spares each call a scan over deleted keys.
	oldestCharge []byte
	// expiring says that lapsed charges may be left. expired and redated are when those were last looked for.
	expiring         bool
	expired, redated time.Time
}

// Open returns the control group's Registry. An override may have lost revocations and spending, so it ends every token.
func Open(env group.Env, spends Spends) *Registry {
	r := &Registry{env: env, spends: spends}
	if halt.Overruled(env) {
		r.RevokeAll()
	}
	return r
}

// Call reports whether a call was the Registry's to answer.
func (r *Registry) Call(call *group.Call) bool {
	var answer any = &op.Done{}
	var err *op.Error
	switch q := call.Request.(type) {
	case *op.CreateToken:
		answer, err = r.create(q.Token)
	case *op.GetToken:
		answer, err = r.find(q.Name)
	case *op.RotateToken:
		answer, err = r.rotate(q)
	case *op.RevokeToken:
		answer, err = r.revoke(q.Name)
	case *op.CheckToken:
		answer, err = r.check(q.Name, q.Nonce)
	case *op.ListTokens:
		r.expireCharges()
		answer = feed.Page(r.env, []byte(keyspace.Tokens), q.After, q.Limit)
	case *op.BeginCall:
		answer, err = r.begin(q)
	case *op.RecordCalls:
		for i := range q.Records {
			r.record(&q.Records[i])
			r.settle(&q.Records[i])
		}
	case *op.ListOutflows:
		answer = feed.Page(r.env, []byte(keyspace.Outflows), q.After, q.Limit)
	case *op.EndOutflows:
		for i := range q.Ended {
			r.endOutflow(&q.Ended[i])
		}
	case *op.ListAuditLog:
		answer = r.list(q)
	case *op.PruneAuditLog:
		answer = r.prune(q)
	default:
		return false
	}
	if err != nil {
		answer = err
	}
	call.Reply(answer)
	return true
}

func (r *Registry) token(name string) *op.Token {
	return load[op.Token](r.env, []byte(keyspace.Tokens+name))
}

func (r *Registry) save(t *op.Token) { r.env.Put([]byte(keyspace.Tokens+t.Name), codec.Marshal(t)) }

// create never gives a name twice, so that a name in the audit log stands for one token.
func (r *Registry) create(t op.Token) (*op.Token, *op.Error) {
	switch old := r.token(t.Name); {
	case old == nil:
		t.Nonce, t.Created = r.env.Rand().Uint64(), r.env.Now()
		r.save(&t)
		return &t, nil
	case old.Revoked.IsZero() && sameTerms(old, &t):
		return old, nil
	}
	return nil, &op.Error{Code: op.Conflict, Field: "name", Message: "has been given to another token, and a name is never used twice"}
}

func sameTerms(a, b *op.Token) bool {
	return slices.Equal(a.Methods, b.Methods) && a.DailyLimit == b.DailyLimit && a.Unlimited == b.Unlimited && a.Expires.Equal(b.Expires) && a.Issuer == b.Issuer
}

func (r *Registry) find(name string) (*op.Token, *op.Error) {
	t := r.token(name)
	if t == nil {
		return nil, &op.Error{Code: op.NotFound, Field: "name", Message: "is not that of a named token"}
	}
	return t, nil
}

// maxInGrace bounds a token's former secrets that work at once.
const maxInGrace = 16

// rotate keeps the name, and so the token's idempotency keys, splices and charges.
func (r *Registry) rotate(q *op.RotateToken) (*op.Token, *op.Error) {
	old, err := r.find(q.Token.Name)
	switch {
	case err != nil || old.Nonce == q.Nonce:
		return old, err
	case old.Nonce != q.Token.Nonce || !old.Revoked.Equal(q.Token.Revoked):
		return nil, op.Errorf(op.Conflict, "the %s token has been rotated or revoked during this call", old.Name)
	}
	t, now := q.Token, r.env.Now()
	t.Nonce, t.Spent, t.Revoked, t.FormerNonce, t.FormerUntil = q.Nonce, old.Spent, time.Time{}, 0, time.Time{}
	if t.Earlier = nil; q.Grace > 0 && old.Revoked.IsZero() {
		t.FormerNonce, t.FormerUntil = old.Nonce, group.Sooner(now.Add(q.Grace), old.Expires)
		for _, s := range old.InGrace(now) { // None outlasts a later one, or the token's expiry.
			if until := group.Sooner(s.Until, t.FormerUntil); until.After(now) {
				t.Earlier = append(t.Earlier, op.FormerSecret{Nonce: s.Nonce, Until: until})
			}
		}
	}
	if len(t.Earlier) >= maxInGrace || len(t.Earlier) > 0 && !format.Has(format.EarlierSecrets) {
		return nil, op.Errorf(op.Conflict, "the %s token can keep no more former secrets in their grace; wait, or rotate with no grace to end them all", old.Name)
	}
	r.save(&t)
	return &t, nil
}

func (r *Registry) revoke(name string) (*op.Token, *op.Error) {
	t, err := r.find(name)
	if err != nil {
		return nil, err
	}
	if t.Revoked.IsZero() {
		t.Revoked = r.env.Now()
		r.save(t)
	}
	return t, nil
}

// RevokeAll is for a stale backup, which has forgotten the revocations and the spending since it was taken.
func (r *Registry) RevokeAll() {
	for _, t := range group.All[op.Token](r.env, []byte(keyspace.Tokens)) {
		_, _ = r.revoke(t.Name) // It exists.
	}
}

func (r *Registry) check(name string, nonce uint64) (*op.Token, *op.Error) {
	switch t := r.token(name); {
	case t == nil:
		return nil, op.Errorf(op.Unauthenticated, "the node has no record of the %s token", name)
	case t.Nonce != nonce && !slices.ContainsFunc(t.InGrace(r.env.Now()), func(s op.FormerSecret) bool { return s.Nonce == nonce }):
		return nil, op.Errorf(op.Unauthenticated, "the %s token has another secret now", name)
	case !t.Revoked.IsZero():
		return nil, op.Errorf(op.Unauthenticated, "the %s token has been revoked", name)
	case t.ExpiredAt(r.env.Now()):
		return nil, op.Errorf(op.Unauthenticated, "the %s token expired at %s", name, t.Expires.UTC().Format(time.RFC3339))
	default:
		return t, nil
	}
}

func (r *Registry) begin(q *op.BeginCall) (*op.CallBegun, *op.Error) {
	r.expireCharges()
	t, err := r.check(q.Record.Token, q.Nonce)
	if err != nil {
		return nil, err
	}
	stored := r.record(&q.Record)
	if !stored {
		return nil, op.Errorf(op.Conflict, "the call has ended") // This is a copy that was held up.
	}
	if q.Record.Charge == nil {
		return &op.CallBegun{}, nil
	}
	if r.divertsOutflow(q) {
		return nil, &op.Error{Code: op.Conflict, Field: "idempotency_key", Message: "has been used for another channel"}
	}
	c := cmp.Or(load[charge](r.env, chargeKey(q.Record.Charge)), &charge{Token: t.Name})
	err = r.reserve(t, c, &q.Record, q.Most)
	if err == nil && !c.Done && q.Outflow != nil {
		r.await(*q.Outflow, &q.Record)
	}
	return &op.CallBegun{Repeat: c.Done}, err
}
