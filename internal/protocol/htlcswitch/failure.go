package htlcswitch

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/op"
)

// failureFor tells a payer why the next channel refused. A lack of funds is given no cause, so that
// it does not reveal a balance.
func failureFor(refusal *op.Error, amount ln.Msat) onion.Failure {
	f := onion.Failure{Code: onion.TemporaryChannelFailure}
	switch refusal.Code {
	case op.NotFound:
		f.Code, f.Cause = onion.UnknownNextPeer, onion.CauseGone
	case op.Rejected, op.Unsupported, op.OutcomeUnknown:
		f.Code = onion.PermanentChannelFailure
	case op.Invalid:
		f.Code, f.Amount = onion.AmountBelowMinimum, uint64(amount)
	case op.NoRoute:
		f.Code = onion.IncorrectExpiry
		if refusal.Field == feeField {
			f.Code = onion.FeeInsufficient
		}
	case op.Paused:
		f.Cause = onion.CausePaused
	case op.PeerOffline:
		f.Cause = onion.CauseOffline
	case op.Busy:
		f.Cause = onion.CauseBusy
	}
	return f
}

// causeOf names a failure of our own making, for the metrics.
func causeOf(f *onion.Failure) op.Code {
	switch {
	case f.Cause == onion.CausePaused:
		return op.Paused
	case f.Cause == onion.CauseOffline:
		return op.PeerOffline
	case f.Cause == onion.CauseBusy:
		return op.Busy
	case f.Code == onion.TemporaryChannelFailure:
		return op.InsufficientFunds
	case f.Code == onion.TemporaryNodeFailure, f.Code == onion.TemporaryTrampolineFailure:
		return op.Unavailable
	case f.Code == onion.UnknownNextPeer:
		return op.NotFound
	}
	return op.Invalid
}
