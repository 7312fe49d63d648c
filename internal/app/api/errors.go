package api

import (
	"cmp"
	"crypto/tls"
	"errors"
	"net"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/refusal"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// Failures that only a remote caller can meet.
const (
	// Unauthenticated means that the token is no good, and Forbidden that it is not for this call.
	Unauthenticated, Forbidden = op.Unauthenticated, op.Forbidden
	// NoAnswer means that the outcome is unknown. Repeating the call under its key finds it out.
	NoAnswer = op.NoAnswer
	// Internal is a bug.
	Internal op.Code = "internal"
)

var statusOf = map[op.Code]connect.Code{
	op.Invalid:           connect.CodeInvalidArgument,
	op.NotFound:          connect.CodeNotFound,
	op.Conflict:          connect.CodeAlreadyExists,
	op.Unsupported:       connect.CodeUnimplemented,
	op.InsufficientFunds: connect.CodeFailedPrecondition,
	op.NoRoute:           connect.CodeFailedPrecondition,
	op.Rejected:          connect.CodeFailedPrecondition,
	op.OutcomeUnknown:    connect.CodeUnknown,
	op.Paused:            connect.CodeUnavailable,
	op.PeerOffline:       connect.CodeUnavailable,
	op.Unavailable:       connect.CodeUnavailable,
	op.StaleAttempt:      connect.CodeAborted,
	op.Busy:              connect.CodeResourceExhausted,
	Unauthenticated:      connect.CodeUnauthenticated,
	Forbidden:            connect.CodePermissionDenied,
	op.LimitExceeded:     connect.CodePermissionDenied,
	NoAnswer:             connect.CodeDeadlineExceeded,
}

// retryAfter is about how long each cause takes to pass.
var retryAfter = map[op.Code]time.Duration{
	op.Paused: 500 * time.Millisecond, op.Busy: time.Second, op.Unavailable: 2 * time.Second, op.PeerOffline: 5 * time.Second,
	NoAnswer: time.Second,
}

func errorMessage(e *op.Error) *pb.Error {
	if e == nil {
		return nil
	}
	message := &pb.Error{
		Code: string(e.Code), Field: text(e.Field), Message: text(e.Message),
		Retryable: e.Code.Retryable() || e.Code == NoAnswer, RetryAfterMs: int32(cmp.Or(e.RetryAfter, retryAfter[e.Code]).Milliseconds()),
	}
	if e.Refusals != 0 {
		message.AttemptToken = refusal.Token(e.Refusals)
	}
	if e.Code == op.StaleAttempt {
		message.RefusedAgo = durationpb.New(e.RefusedAgo)
	}
	return message
}

// wireError carries e as a typed detail, and in headers for callers that have no protobuf.
func wireError(e *op.Error) *connect.Error {
	status, ok := statusOf[e.Code]
	if !ok {
		status = connect.CodeInternal
	}
	message := errorMessage(e)
	err := connect.NewError(status, errors.New(text(e.Error())))
	if detail, detailErr := connect.NewErrorDetail(message); detailErr == nil {
		err.AddDetail(detail)
	}
	err.Meta().Set("Spliced-Code", message.Code)
	err.Meta().Set("Spliced-Retryable", strconv.FormatBool(message.Retryable))
	if message.AttemptToken != "" {
		err.Meta().Set("Spliced-Attempt-Token", message.AttemptToken)
	}
	if message.Retryable {
		err.Meta().Set("Retry-After", strconv.Itoa(int(message.RetryAfterMs+999)/1000))
	}
	return err
}

// Detail describes the failure of a call, or returns nil if err is not one. If the node did not
// answer, it says what the caller can know.
func Detail(err error) *pb.Error {
	failed, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return nil
	}
	for _, detail := range failed.Details() {
		value, _ := detail.Value()
		if message, ok := value.(*pb.Error); ok {
			return message
		}
	}
	if dial, ok := errors.AsType[*net.OpError](err); ok && dial.Op == "dial" {
		return errorMessage(op.Errorf(op.Unavailable, "cannot reach the node; is it running? %v", dial))
	}
	if untrusted, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return errorMessage(op.Errorf(Unauthenticated, "%v", untrusted))
	}
	switch failed.Code() {
	case connect.CodeInvalidArgument, connect.CodeResourceExhausted:
		return errorMessage(op.Errorf(op.Invalid, "%s", failed.Message()))
	case connect.CodeUnimplemented:
		return errorMessage(op.Errorf(op.Unsupported, "%s", failed.Message()))
	}
	return errorMessage(op.Errorf(NoAnswer, "no answer (%s); the request may still take effect", failed.Message()))
}

// Unreached reports whether a call failed before any of it was sent.
func Unreached(err error) bool {
	dial, isNet := errors.AsType[*net.OpError](err)
	return isNet && dial.Op == "dial" || errors.As(err, new(*tls.CertificateVerificationError))
}

// localFailure is the code of an error that has none of its own, such as a file that cannot be read.
const localFailure op.Code = "local"

// Describe is Detail for any error, including those of a client's own.
func Describe(err error) *pb.Error {
	if failure := Detail(err); failure != nil {
		return failure
	}
	local, ok := errors.AsType[*op.Error](err)
	if !ok {
		local = op.Errorf(localFailure, "%v", err)
	}
	return &pb.Error{Code: string(local.Code), Field: text(local.Field), Message: text(local.Message), Retryable: local.Code.Retryable()}
}
