package op

import "harborlane.example/spliced/internal/base/codec"

// GetHistoryID asks the control group for the HistoryID.
type GetHistoryID struct{}

// HistoryID names a span of a node's life in which it has lost no record that it knows of, and so forgotten no idempotency key.
type HistoryID struct {
	ID string `cbor:"1,keyasint"`
}

// ErrHistoryEnded answers a request from another history, unless its key's outcome is stored.
var ErrHistoryEnded = Errorf(OutcomeUnknown,
	"the node has been restored or moved since this request's history was read, and may have carried it out in records that it lacks; it will never begin under that history")

// ErrHistoryEndedByHalt is the same from a node that is halted, which would refuse the request under any history.
var ErrHistoryEndedByHalt = Errorf(OutcomeUnknown, "%s. The node runs on a stale backup, and begins nothing until `spliced recover`", ErrHistoryEnded.Message)

// Check returns the refusal of a request that names some history, or nil if that is this one.
func (h *HistoryID) Check(named string) *Error {
	if named != h.ID {
		return ErrHistoryEnded
	}
	return nil
}

func init() { codec.Register(codec.Messages{2404: &GetHistoryID{}, 2405: &HistoryID{}}) }
