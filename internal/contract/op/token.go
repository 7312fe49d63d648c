package op

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
)

// Failures of a caller's token. Each speaks only of the one call that it answers.
const (
	// Unauthenticated means that the token is missing, wrong, revoked or expired.
	Unauthenticated Code = "unauthenticated"
	// Forbidden means that the token is good, but not for this call.
	Forbidden Code = "forbidden"
	// LimitExceeded means that the call could take its token past the daily limit.
	LimitExceeded Code = "limit_exceeded"
)

// Token describes a named API token. Its secret is stored nowhere: it is a MAC of Name and Nonce, keyed with an admin token.
type Token struct {
	Name    string   `cbor:"1,keyasint"`
	Methods []string `cbor:"2,keyasint"`
	// DailyLimit is the most that it may spend in any 24 hours, unless it is Unlimited.
	DailyLimit ln.Msat `cbor:"3,keyasint,omitzero"`
	Unlimited  bool    `cbor:"4,keyasint,omitzero"`
	// Expires is zero if it never does.
	Expires time.Time `cbor:"5,keyasint,omitzero"`
	// Issuer identifies that admin token.
	Issuer uint64 `cbor:"6,keyasint"`

	// The control group sets the rest.
	Nonce   uint64    `cbor:"7,keyasint,omitzero"`
	Created time.Time `cbor:"8,keyasint,omitzero"`
	Revoked time.Time `cbor:"9,keyasint,omitzero"`
	// Spent is what counts toward DailyLimit now, or would if it had one.
	Spent ln.Msat `cbor:"10,keyasint,omitzero"`
	// FormerNonce is that of the secret before the last rotation, which works until FormerUntil.
	FormerNonce uint64    `cbor:"11,keyasint,omitzero"`
	FormerUntil time.Time `cbor:"12,keyasint,omitzero"`
	// Earlier has those before that which still worked at the last rotation.
	Earlier []FormerSecret `cbor:"13,keyasint,omitzero"`
}

// FormerSecret is one that a rotation has given a grace.
type FormerSecret struct {
	Nonce uint64    `cbor:"1,keyasint"`
	Until time.Time `cbor:"2,keyasint"`
}

// InGrace lists the former secrets that work at a time.
func (t *Token) InGrace(now time.Time) []FormerSecret {
	all := append(slices.Clone(t.Earlier), FormerSecret{t.FormerNonce, t.FormerUntil})
	return slices.DeleteFunc(all, func(s FormerSecret) bool { return !now.Before(s.Until) })
}

// ExpiredAt reports whether the token has expired by a time.
func (t *Token) ExpiredAt(now time.Time) bool { return !t.Expires.IsZero() && !now.Before(t.Expires) }

// CreateToken answers with the stored Token. It and the requests below go to the control group.
type CreateToken struct {
	Token Token `cbor:"1,keyasint"`
}

// GetToken answers with the Token, even if that is not in force.
type GetToken struct {
	Name string `cbor:"1,keyasint"`
}

// RotateToken gives a token a new Nonce and puts it in force, and answers with it.
type RotateToken struct {
	// Token is the stored one with new terms and a new Issuer. If the stored one has been rotated or revoked since, the answer is Conflict.
	Token Token  `cbor:"1,keyasint"`
	Nonce uint64 `cbor:"2,keyasint"`
	// Grace is how long the former secret still works.
	Grace time.Duration `cbor:"3,keyasint,omitzero"`
}

// RevokeToken answers with the Token.
type RevokeToken struct {
	Name string `cbor:"1,keyasint"`
}

// CheckToken answers with the Token, if that is in force.
type CheckToken struct {
	Name  string `cbor:"1,keyasint"`
	Nonce uint64 `cbor:"2,keyasint"`
}

// ListTokens asks for Rows of Token, in order of name.
type ListTokens struct {
	After []byte `cbor:"1,keyasint"`
	Limit int    `cbor:"2,keyasint"`
}

// AuditRecord is the audit log's record of one API call.
type AuditRecord struct {
	// ID is random. At is when the call arrived, by the clock of the Machine that took it.
	ID      uint64    `cbor:"1,keyasint"`
	At      time.Time `cbor:"2,keyasint"`
	Machine int       `cbor:"3,keyasint,omitzero"`
	Caller  string    `cbor:"4,keyasint,omitzero"`
	Token   string    `cbor:"5,keyasint"`
	Method  string    `cbor:"6,keyasint"`
	Request string    `cbor:"7,keyasint,omitzero"`
	// Charge names what a token with a limit is charged for, or an unlimited token's splice. Calls that can take effect only once between them have the same.
	Charge []byte `cbor:"8,keyasint,omitzero"`

	// Outcome is empty until the call has ended, and then Succeeded or its failure.
	Outcome Code `cbor:"9,keyasint,omitzero"`
	// Cost is the amount with its fee, and Reference the txid or payment hash, where a call that succeeded has them.
	Cost      ln.Msat `cbor:"10,keyasint,omitzero"`
	Reference string  `cbor:"11,keyasint,omitzero"`
}

// Succeeded is the Outcome of a call that did not fail.
const Succeeded Code = "ok"

// BeginCall stores the record of a named token's call, and charges its limit the Most that the call could cost.
type BeginCall struct {
	Record AuditRecord `cbor:"1,keyasint"`
	Nonce  uint64      `cbor:"2,keyasint"`
	Most   ln.Msat     `cbor:"3,keyasint,omitzero"`
	// Outflow is set if the money may leave long after the call.
	Outflow *Outflow `cbor:"4,keyasint,omitzero"`
}

// Outflow names the payment or the splice behind a charge. The charge does not lapse until that is known to have ended.
type Outflow struct {
	// A splice has a Key and the alias of its Channel. A payment has a Hash or a Key.
	Hash    ln.Hash `cbor:"1,keyasint,omitzero"`
	Key     string  `cbor:"2,keyasint,omitzero"`
	Channel string  `cbor:"3,keyasint,omitzero"`
	// Charge and Token are those of its last call, which began at Since.
	Charge []byte    `cbor:"4,keyasint,omitzero"`
	Token  string    `cbor:"5,keyasint,omitzero"`
	Since  time.Time `cbor:"6,keyasint,omitzero"`
	// Left is, in EndOutflows, when the money did. It is zero if none has.
	Left time.Time `cbor:"7,keyasint,omitzero"`
}

// ListOutflows asks for Rows of Outflow.
type ListOutflows struct {
	After []byte `cbor:"1,keyasint"`
	Limit int    `cbor:"2,keyasint"`
}

// EndOutflows lets the charges of some lapse. It answers Done.
type EndOutflows struct {
	Ended []Outflow `cbor:"1,keyasint"`
}

// CallBegun answers BeginCall.
type CallBegun struct {
	// Repeat says that the call is not charged, because one with the same Charge has succeeded.
	Repeat bool `cbor:"1,keyasint,omitzero"`
}

// RecordCalls stores records, and corrects the charges of those that have ended. It answers Done.
type RecordCalls struct {
	Records []AuditRecord `cbor:"1,keyasint"`
}

// ListAuditLog asks for Rows of AuditRecord, newest first. Token, From and Until may be zero.
type ListAuditLog struct {
	After []byte    `cbor:"1,keyasint"`
	Limit int       `cbor:"2,keyasint"`
	Token string    `cbor:"3,keyasint,omitzero"`
	From  time.Time `cbor:"4,keyasint,omitzero"`
	Until time.Time `cbor:"5,keyasint,omitzero"`
}

// PruneAuditLog deletes a batch of the records from before a time, and answers with a Pruning.
type PruneAuditLog struct {
	Before time.Time `cbor:"1,keyasint"`
	After  []byte    `cbor:"2,keyasint,omitzero"`
}

func init() {
	codec.Register(codec.Messages{
		580:  &Token{},
		581:  &CreateToken{},
		582:  &RevokeToken{},
		583:  &CheckToken{},
		584:  &ListTokens{},
		585:  &BeginCall{},
		586:  &RecordCalls{},
		587:  &ListAuditLog{},
		588:  &PruneAuditLog{},
		589:  &CallBegun{},
		1580: &ListOutflows{},
		1581: &EndOutflows{},
		2402: &GetToken{},
		2403: &RotateToken{},
	})
}
