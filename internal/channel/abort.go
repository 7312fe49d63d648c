package channel

import (
	"errors"
	"fmt"

	"harborlane.example/spliced/internal/lnwire"
)

// Reasons for giving up a splice that the peer acts on. It goes by their codes, so their words may change.
var (
	// errPassing begins a reason that a request may outlast.
	errPassing          = lnwire.AbortWaiting.Errorf("waiting")
	errRequestCancelled = lnwire.AbortCancelled.Errorf("the request was cancelled")
	errOutOfTime        = lnwire.AbortTimeout.Errorf("the pause ran out of time")
	errRateTooLow       = lnwire.AbortFeeRate.Errorf("the fee rate is too low")
	errLockedAhead      = lnwire.AbortLockTime.Errorf("the lock time is in the future")
	errOnlySettlements  = lnwire.AbortPolicy.Errorf("we take splices only in settlements")
	errNotAsked         = lnwire.AbortNotAsked.Errorf("the hub did not ask for signatures")
)

var errOvertaken = errors.New("an earlier transaction of the splice has confirmed")

func peerAborted(reason error) error { return fmt.Errorf("the peer aborted: %w", reason) }

// readAbort returns the reason in a message from the peer.
func (conn *Conn) readAbort(code lnwire.AbortCode, text string) lnwire.Abort {
	return conn.Init.AgreedVersion().ReadAbort(code, peerText(text))
}

func (conn *Conn) txAbort(on lnwire.On, reason error) *lnwire.TxAbort {
	code, text := conn.Init.AgreedVersion().WriteAbort(reason)
	return &lnwire.TxAbort{On: on, Data: []byte(text), Code: code}
}

func (conn *Conn) attemptAbort(on lnwire.On, attempt uint32, reason error) *lnwire.AttemptAbort {
	code, text := conn.Init.AgreedVersion().WriteAbort(reason)
	return &lnwire.AttemptAbort{On: on, Attempt: attempt, Reason: text, Code: code}
}

func (conn *Conn) rollEnd(on lnwire.On, settlement uint64, reason error) *lnwire.RollEnd {
	code, text := conn.Init.AgreedVersion().WriteAbort(reason)
	return &lnwire.RollEnd{On: on, Settlement: settlement, Reason: text, Code: code}
}
