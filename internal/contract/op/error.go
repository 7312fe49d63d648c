// Package op defines what can be asked of a node, what it answers, and the events that it raises.
// Requests, answers and events travel as pointers and are never changed once handed over.
package op

import (
	"fmt"
	"time"

	"harborlane.example/spliced/internal/base/codec"
)

// Code is the stable name of a kind of failure.
type Code string

// Failures that will happen again if the request is repeated unchanged.
const (
	Invalid           Code = "invalid"
	NotFound          Code = "not_found"
	Conflict          Code = "conflict"
	Unsupported       Code = "unsupported"
	InsufficientFunds Code = "insufficient_funds"
	NoRoute           Code = "no_route"
	Rejected          Code = "rejected"
)

// Failures after which nothing has moved and the same request may succeed.
const (
	Paused      Code = "paused"
	PeerOffline Code = "peer_offline"
	Busy        Code = "busy"
	Unavailable Code = "unavailable"
)

// OutcomeUnknown says that a payment may have been made, or may yet be. Paying another way could pay twice.
const OutcomeUnknown Code = "outcome_unknown"

// NoAnswer says that the outcome is unknown. Repeating the call under its key finds it out.
const NoAnswer Code = "no_answer"

// StaleAttempt says that a call did nothing, because its request had been refused since its attempt token was given.
const StaleAttempt Code = "stale_attempt"

// Retryable reports whether the same request may succeed later.
func (c Code) Retryable() bool {
	return c == Paused || c == PeerOffline || c == Busy || c == Unavailable || c == StaleAttempt
}

// Error is the answer to any request that failed.
type Error struct {
	Code Code `cbor:"1,keyasint"`
	// Field names the part of the request that is at fault, if one is, as the API spells it.
	Field   string `cbor:"2,keyasint"`
	Message string `cbor:"3,keyasint"`
	// RetryAfter is how long to wait before a retry, if more is known than the Code says.
	RetryAfter time.Duration `cbor:"4,keyasint,omitzero"`
	// Refusals is the count that the request's next attempt must name, or zero if this failure was not counted.
	Refusals uint64 `cbor:"5,keyasint,omitzero"`
	// RefusedAgo, for StaleAttempt, is the least age of the refusal that the call had missed.
	RefusedAgo time.Duration `cbor:"6,keyasint,omitzero"`
}

// Errorf makes an Error that blames no field.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

const queueFull = "too many requests are waiting"

// QueueFull is the answer to a request that its group did not hear. An earlier leader may have.
func QueueFull() *Error { return &Error{Code: Busy, Message: queueFull} }

// IsQueueFull reports whether QueueFull made e.
func (e *Error) IsQueueFull() bool { return e.Code == Busy && e.Message == queueFull }

// BadField makes an Invalid error.
func BadField(field, format string, args ...any) *Error {
	return &Error{Code: Invalid, Field: field, Message: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string {
	if e.Field != "" {
		return e.Field + ": " + e.Message
	}
	return e.Message
}

// Done is the answer to a request that has nothing to report.
type Done struct{}

func init() {
	codec.Register(codec.Messages{
		100: &Error{},
		101: &Done{},
	})
}
