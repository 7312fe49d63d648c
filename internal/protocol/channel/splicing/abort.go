package splicing

import (
	"errors"
	"fmt"

	"harborlane.example/spliced/internal/bolt/lnwire"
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
